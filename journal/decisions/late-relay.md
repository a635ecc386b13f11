# A write whose relay is late

**The problem.** [25 separate voters](../runs/separate-machines.md) held 180,000 mutations a second, with a p99 of about 210 ms where we wanted 100.

We guessed at flushes and checkpoints, which all voters make at the same entries. But a gateway's mean wait for the order followed the processor time that its relay's host had taken away:

| cores taken, of the relay's 8 | its four gateways' mean waits, ms |
|---|---|
| 0.0 | 37, 37, 36, 37 |
| 0.6 | 44, 46, 43, 50 |
| 0.9 | 48, 53, 51, 51 |
| 1.5 | 60, 67, 68, 68 |
| 2.5 | 156, 151, 131, 156 |

A relay knows an outcome only when it has applied the record, and it carries 4% of the writes. So the slowest of 24 sets the p99. It calls itself busy only once it is about 225 ms behind:
100 ms of patience, and pings that are 125 ms old on average.

## The options

| option | verdict |
|---|---|
| Less patience before a relay is busy | The pings' age remains, and a short stall is over before anybody has left. |
| Propose through a second voter too | If the leader is the one that is late, every record would enter the log twice. |
| A second voter only watches for the outcome | Chosen. |

A subscriber asks after 50 ms, or 1.5 times its relay's usual time for a proposal if that is longer. That average leaves out the proposals that the second voter answered, or it would rise to a slow relay's pace.
It asks about eight records at most, of up to 64 KiB, and believes only that a batch was applied. No message is new: a proposal on the reading lane means *watch*. A voter of `da1dde4c` proposes it instead, and the copy does nothing.

The cost is one more connection for a subscriber, and two messages for each late record. The test is `a_write_does_not_wait_for_a_relay_that_stalls`. On [separate machines](../runs/separate-machines.md#four-sets-of-larger-machines) the p99 fell from 211 ms to 63 and 87. But those were other clusters, with more memory for the voters, so that is not its gain by itself.

**Beside the release.** In two sets of three, servers were paused, or killed and started with either build, for 110 s, and then all went back to `da1dde4c`. A second voter was asked 676 times, for writes or lookups.
All 73,912 acknowledged conditional writes and deletes were in the log at their positions. No put was there twice, and none was refused wrongly.
