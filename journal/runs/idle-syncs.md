# Cheaper syncs at a low rate

**The question.** The idle median PUT on disk should fall from 26 ms to 22. [Shorter batches](../decisions/batching.md) take about 2 ms off. Can a sync of shares give the rest? Nothing here has been adopted.

[The patch](../patches/zeros-ahead.patch) puts all layers in one file (C), and writes zeros ahead of a segment's end (Z, in KiB), so that most syncs have no new length to save.
These are single runs of `write-stages --rate 20`, of 6 s, with 25 servers 2 ms apart on one virtual disk. It took 1,200 to 1,500 MB/s for a third of a second after each.

| | median PUT, ms | DELETE | cover | a sync of shares | bytes to the device for each |
|---|---|---|---|---|---|
| before the shorter batches, on a busy host | 34.8 | 16.8 | 13.1 | 4.1 | 3.9 |
| as it is | 25.3 | 11.5 | 10.5 | 3.0 | 4.0 |
| C | 29.2 | 13.5 | 11.1 | 3.1 | 3.5 |
| C, Z 1,024 | 23.2 | 12.0 | 8.3 | 1.9 | 5.4 |
| that, and direct writes | 25.7 | 14.0 | 9.2 | 2.3 | 5.6 |

A DELETE writes no share, so its column shows the noise, which is as large as the gains. Beside it, one file gains nothing, and the zeros about 2.5 ms. **They would still miss the aim, for a third more bytes to the device,** and no crash test has run with them.

**What stands in the way.** On tmpfs the same PUT takes 17.2 ms. The other 8 are two syncs, of which the shares' must be the 24th of 25 on one device. Reused segments have the zeros' gain for nothing, but at this rate the first of 64 MiB dies only after about 40 s. Segments whose size follows the rate are the next thing to try.

One run of 14 s at 400 MB/s fell behind, with a p99 of 9 s, and the device then took 510 MB/s. So the bytes that it is given at that rate have not been measured with a slack of one, beyond [the 2.33 of a trial](fixed-batches.md).
