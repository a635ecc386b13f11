# Each open download kept hundreds of KiB that no budget counted

**How it showed.** 2,400 paused downloads of a 2 GiB object with a long key took a server to 1.75 GB, of which its budgets counted 85 MiB.

**Cause.** Before its first byte, a download listed every extent of its range, each with a copy of the key. One of an object in parts listed every part.

**Fix.** Chunks share their name. A download may list 16 of them, and takes the memory for more from a budget that all share, of a quarter of `read_memory_bytes`. If that is
spent it lists no more, and looks its value up again when it gets to the end of its list. No download is refused for this.

**Cost.** 32 MiB at most, by default. While that is spent, a download needs a lookup, and so a majority, for every 16 packs, and cannot outlive its value by more than those.

**Test.** `the_memory_of_a_stalled_download_does_not_grow_with_its_object`.
