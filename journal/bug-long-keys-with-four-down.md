# With 4 of 25 down and long keys or headers, disk settles over 2.5 times

**This is open.**

**How it shows.** With four servers down, 2 GB of values of 64 KiB, each with 300 bytes of key and metadata, settled at 2.69 times: shares 2.388, index 0.165, archive 0.094 and Raft log 0.034.
That is inside every condition of promise 5. With keys of 30 bytes, shares and index took 2.415, and with three down 2.404. All is freed when the servers return.

**The cause** is arithmetic. A value that 21 servers hold must survive the loss of 12 of them, so any 9 must rebuild it, and no code takes less than 21/9 = 2.333 times.
Each of the 21 voters also keeps the key, the headers and about 60 bytes. With H bytes of key and headers that do not compress, a value of 64 KiB takes at least

    21/9 + 21 × (H + 60) / 65,536

That passes 2.5 at H = 460, with no byte of checksum, framing or log. With the measured 2.388 for shares it passes at H = 290.

**What could be taken out.** None of this was built.

| part | what it would take |
|---|---|
| 0.055 of checksums and framing | A new format for shares. Merging already puts old values into larger packs. |
| the archive and the Raft log | They are bounded on each voter, so their part falls as the data grows. Dropping the archive would cost each returning voter a snapshot. |
| the index | Headers would have to be erasure-coded with their value, so that every HEAD reads shares. Keys cannot be, since each voter must order them, so a key of over 460 bytes would still break the bound. |

The first two together would not help beyond H = 460. We only made `settled` [wait for the index's compaction](bug-settled-before-the-index.md).

**The test.** `disk_stays_under_the_promise_with_four_servers_away_and_long_keys` is an expected failure.
