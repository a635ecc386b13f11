# Cold memory, and writing past the page cache

**What holds now.** The allocator uses no huge pages, and keeps freed memory for 30 s. While shares arrive at over 8 MiB/s, a server on ext4 or XFS writes them with `O_DIRECT`,
and keeps in its own memory the fragments that readers are asking for. Both spare it new pages, which can make it fall seconds behind while the disk is well.

## The problem

Runs on disk [sometimes collapsed](spare-segments.md#on-and-off) with half the cores idle, often the first after the machine had rested. We had blamed
[discards](freeing-blocks.md), and another file system's leftover work. `benchmarks/stalls` showed nothing, since it looks for threads that wait, and these were running.

A profile of a collapse had 42% of its samples in the kernel's clearing of new huge pages. These virtual machines *report free pages*: a free block of 2 MiB goes back to the host
after 2 s, and the next touch of each of its pages is a fault in the host. We call such memory *cold*. All figures are from one such machine, of 32 cores, which other work kept busy.

| first touch of 256 MiB | seconds |
|---|---|
| small pages, which come from fragments that were never handed back | 0.19 / 0.20 / 0.23 / 0.23 |
| huge pages | 3.3 / 2.9 / 3.4, and 0.7 just after others were freed |

The page cache is no different. 25 threads on five cores appended 512 KiB at a time to new files, and synced each:

| | MB/s | µs of CPU for each append |
|---|---|---|
| through the cache, the first 2.5 GB | 1,600 to 1,780 | 320 to 340 |
| through the cache, once the warm pages were used up | 490 to 640 | **3,800 to 4,900** |
| direct, from small pages, throughout | 970 to 1,150 | 280 to 330 |

At 9 ms for each MB, a server's one appending thread takes at most 110 MB/s, however many cores are idle. `live` at 400 MB/s brings each 60 to 70 in its bursts, and no file is reused for its first ten seconds.
The backlog then grows the heap, late shares are sent again at higher levels, and clients retry. All of those need more cold memory.

## Huge pages

25 servers on five cores, `live` at 80 MB/s on disk, one run each:

| | stored, MB/s | failed requests | largest RSS, MiB |
|---|---|---|---|
| with huge pages | 10 | 1,714 | 261 |
| without | 78 | 0 | 128 |

We had [seen this with 250 servers](ten-sets.md#huge-pages), and taken it for the cost of zeroing. So we turned huge pages off, and that was premature. On an idle machine of 32 cores, the servers of `4496ffd1` took these cores, with these median puts in ms:

| | tmpfs, 500 MB/s | disk, 350 MB/s |
|---|---|---|
| huge pages, purged after 1 s | 19.6, 49 | 16.8, 161 |
| no huge pages | 21.3, 129 | 17.6, 56 |
| no huge pages, purged after 30 s | 20.9, 56 | 17.3, 54 |
| **huge pages, purged after 30 s** | 20.0, 47 | 16.6, 51 |

That is the third of three runs. In the other two the host stole much CPU time, and every setting collapsed. Small pages cost 3 to 8% and prevented nothing there, so for a while huge pages stayed, and only the delay changed.

## Huge pages are off

That choice was wrong. A server touches its heap anew after each restart and in each backlog, and [killing one every 10 s](../runs/main-job.md#a-server-killed-every-10-s) made requests fail. These are 25 fresh servers on eight cores of a crowded machine, on tmpfs, one run each:

| | offered | stored | put p99, ms | taken for down | largest RSS, MiB |
|---|---|---|---|---|---|
| `ddca9a68` | `live`, 100 MB/s | 99 | 1,286 | 20 times | 229 |
| the same without huge pages | `live`, 250 MB/s | all | 1,540 | never | 247 |
| `16c6663` | `mix`, 1,500/s | 677, and 13,494 requests failed | 3,441 | not counted | 263 |
| `ddca9a68` without huge pages | the same | 1,487 | 276 | not counted | 135 |

With huge pages, 60 faults a second cost two cores: some 30 ms each, during which a loop does nothing else. Small pages can be cold too, but half as many bytes are touched, and the kernel first hands out the fragments that it never returned.
When those ran out and the host was at its slowest, a small page took 0.3 ms, and the cluster stalled all the same.

- **A pool of buffers was not built.** We had guessed that buffers were freed and faulted in again. But the faults, about 5 MB/s for each server, match the growth of its resident size, and purging at once made that only a fifth smaller. A pool would have to touch the same pages.
- The buffer for direct writes is still one huge page. The allocator turns those off for the whole process, so they are allowed again for that one fault.
- The CPU that small pages cost, 3 to 8%, is the price. On a machine that owns its memory, `MIMALLOC_ALLOW_THP=2` gets it back.

## Ways to append

25 threads on five cores, 0.3 s each. Commits a second, and µs of CPU for each. The direct rows include copying into an aligned buffer.

| | 4 KiB | 64 KiB | 512 KiB |
|---|---|---|---|
| append, cached | 14,690 (119) | 9,084 (180) | 2,807 (405) |
| append, direct from small pages | 14,822 (121) | 8,794 (133) | 1,934 (306) |
| **append, direct from a huge page** | 12,302 (128) | 10,066 (126) | 3,142 (199) |
| overwrite, cached | 23,543 (81) | 14,563 (108) | 4,037 (262) |
| overwrite, direct from small pages | 29,210 (56) | 14,957 (87) | 2,371 (301) |
| the same with `RWF_DSYNC` for `fdatasync` | 30,282 (54) | 16,187 (82) | 2,455 (261) |
| **overwrite, direct from a huge page** | 27,920 (59) | 18,468 (79) | 4,921 (167) |

- We nearly gave direct writes up, since from small pages they are a third slower. So each disk has one buffer of one huge page.
- `RWF_DSYNC` saves a system call, but no wait for the device. It would hide the sync from every tool that delays or fails `fdatasync`, and is not used.
- io_uring was not built. It would save handing the append to a thread, but need `unsafe` code and a second path for containers, and be hidden from those tools too.
- Padding each batch to a block would waste 2% at 100 KB a batch, and a store at rest would copy everything to free that. So the format is unchanged: a write repeats the start of its first block, and the next one overwrites its zeros.
- A file is read directly for as long as it is written so. Linux fails the next sync if it cannot drop a page that a racing read has cached.
- Dropping old pages with `fadvise` would only shorten the growth, and touching memory ahead on another thread would cost the same CPU. Neither was tried.

Nine servers on five cores, `live` at 100 MB/s for 11 s, without huge pages, in turn:

| | put p50, ms | put p99, ms | CPU-seconds a GB | in `pwritev` and `fdatasync` | RSS, MiB |
|---|---|---|---|---|---|
| cached | 91 / 1,090 | 545 / **10,748** | 40.5 / 67.3 | 13% / 34% | 187 / 244 |
| direct | 63 / 126 | 281 / 766 | 40.2 / 40.4 | 10% / 10% | 223 / 225 |

With warm memory the CPU is the same, since what the kernel saves is spent on copies. The gain is that cold memory no longer matters.

In a similar run the servers read 84 MB from the disk while they wrote 3,085. On the machine of 32 cores, with other changes too and a fifth of the CPU stolen, 25 servers at 400 MB/s had a worst p99 of 340 to 430 ms: no collapse, but over the limit.

We also ran 28 tests of failing disks, replaced files and miscoded shares with `direct_bytes_per_s = 1`. One failed, which compares a file with its earlier bytes; by our reading those then include zeros that are cut off at rest.

## What it costs

- A server keeps up to 64 MiB of fragments, for 2.5 s. It keeps none of a kind, plain or parity, that nobody is reading.
- A value that was written under heavy load, and is in no gateway's cache, is first read from the disk. So is a share that is merged or repaired from.
- tmpfs cannot be helped: its files are memory.

## Smaller changes

These were not measured one by one.

- Under such a load the scrub leaves out the 12 newest segments. It had spent its 4 MiB/s on packs with seconds to live.
- Free space is measured at most every 100 ms while there is a GiB more than plenty. The checks of the file's name and of the label take 0.4% together, and stay after every sync.
- A segment of which 7/8 is dead is emptied as soon as there is too much waste, and its file reused. Before, [only 16 MiB/s were](freeing-blocks.md#what-is-left), and the rest were removed.
