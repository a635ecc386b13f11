# One small write a second held repair at 1 MB/s

**Found by** a model, as a tester of the data path.

**How it showed.** Three of nine servers were away for 9 s. Afterwards syncs took 60 ms, and clients put 1 KB a second. After 92 s, 123 of 213 MB were still to repair. Without those puts, the rest took 4 s.

**The cause.** While the strain is over 1 the pace only falls, and its floor was a part of what clients write now. But a slow disk, a jittery link or other programs on the machine keep the strain over 1 whatever repair does.
A server that its peers called slow put off all such repair, for as long as anybody wrote.

**The fix.** The pace stays above a fifth of the rate at which the backlog arose, which the packs' dates give. A slow server repairs what it missed in an absence. The machine's pressure on its processors has no part in repair.
[The decision](../../decisions/quiet-return.md#a-floor-from-the-backlog) has the options.

**The cost.** In an overload, repair takes a fifth of the bytes that clients wrote during the absence, where it took a tenth. Where processors are scarce, only slower syncs and round trips now slow it. We have not measured what that does to clients' latency.

**The test.** `repair_ends_within_ten_absences_beside_a_slow_disk_and_one_small_write_a_second`.
