# With 4 of 25 down and long keys or headers, disk settles over 2.5 times

**This is a limit, and was not fixed.** No design in which every voter orders the keys can close it. Promise 5 said "a few hundred bytes", and now gives [the formula](../../../docs/guarantees.md#keys-and-headers).

**How it shows.** With four servers down, values of 64 KiB with keys of 500 bytes settle at over 2.5 times. That was inside every condition of promise 5. All is freed when the servers return.

**The cause** is arithmetic. A value that 21 servers hold must survive the loss of 12 of them, so any 9 must rebuild it, and no code takes less than 21/9 = 2.333 times.
Each of the 21 voters also keeps the key, the headers and about 60 bytes. With H bytes of key and headers that do not compress, a value of 64 KiB takes at least

    21/9 + 21 × (H + 60) / 65,536

That passes 2.5 at H = 460, with no byte of checksum, framing or log.

**What has been taken out.** [Nearly all else](overhead-with-four-down.md). At H = 400 the formula gives 2.481, and shares and index take 2.497. The Raft log's last file, the ballast and the history come on top of that, and matter less as the data grows. After overwrites, [dead bytes](dead-bytes-with-four-down.md) add up to 0.012 times, which brings the limit down to about 350.

Measured again with a pack for each value, the limit is nearer 300. Shares and index take 2.349 and 0.137 at H = 300, and 2.357 and 0.216 at H = 500 (0.207 at `16c6663`). So each byte of key costs a voter 1.35, and the documents' formula allows 1.5.

**What is left.** Headers could be erasure-coded with their value, so that every HEAD reads shares. Keys cannot be, since any 13 voters must order them, and any one of those may be the only one that is current.
[An entropy code in the index](long-keys-over-the-bound.md) has since saved a quarter of keys in Base64, and brought the limit back to 400.

**Cost.** None, since nothing has changed.

**The test.** The expected failure asked for 2.5 times at H = 500, which is below the bound above. `long_keys_take_no_more_disk_than_the_formula_says_with_four_servers_away` holds it to the formula. The old test also kept the default history, which the promise excludes, and which took the index to 0.385.
