# The tests of crowds shared a disk with all the others

**How it showed.** In one full run of three, `a_bare_majority_on_one_core_serves_a_crowd_steadily` stored 184, 710, 164 and 1,069 values in its periods. It demands 393, which is 15% of what it had measured before the crowd came.
Beside other load it had also failed in 3 runs of 5 with `f2a1a64e`.

**Likely cause.** The test replaces syncs, so as to be free of the disk. But the servers write shares with direct I/O, here hundreds of megabytes a second, and the suite ran it beside the builds and its heaviest tests.

| run | what it showed |
|---|---|
| Six at once, beside the suite, with counters in the porch | All six clusters stored nothing in the same second, though they went on refusing. They shared no cores with each other. |
| Alone, twice | Every period after the first stored at least 50%. The servers' threads were seen waiting for the disk 6 and 9 times in 80 samples. |
| Beside writers that sync, twice | They were seen so 464 and 56 times, and the measured rate fell by 40 and 48%. Both passed. |
| With such writers starting 5 s into it, once | It passed. So we have not made it fail at will. |

**Wrong guesses.** We first thought that the porch lets its whole line in when a crowd's debt runs out. The counters showed no such release at the stalls. One pass for each upload, in place of two, gave no clear gain in six runs.

**Change to the suite.** It fixes nothing in the servers. These tests run one at a time after the other tests with servers, as those that time real syncs do. Their loads and limits are the same, and the suite has one lane fewer. Builds and the simulator may still run beside them, at idle priority.
A model that had not written this checked it. It accepted the change, but found the cause unproven: clusters that stall together also fit a host that takes their processors.

**What remains.** The suite no longer shows a crowd on a disk that stalls, and the servers may be slow to recover from that. One earlier run stored 126, 251, 80 and 0 while they had nearly all of their core, which a wait for the disk does not explain.
In one that stored 0, 0, 0 and 4, they hashed as much as in a run that passed. So they may go on with writes whose clients have left. [They did](../data-loss/line-serves-the-dead.md), and that also explains the stalls that clusters had together.
The simulator has since shown [just that collapse](../availability/standing-queue-passes-for-a-slow-disk.md), which is fixed. That it is this test's cause is likely but not proven: with their syncs stalled for 2 s, the old servers still stored 28 to 38% in two runs.
Another, of six at once, failed a check other than the rate, and we did not keep its output. [Overload can still end in collapse](../data-loss/overload-is-noticed-late.md).
