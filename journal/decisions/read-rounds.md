# Reads in fewer rounds

**What holds now.** Polls and overlapping requests stay. [The intervals are gone.](rounds-in-flight.md)

## The problem

With servers 2 ms apart, an idle read took 6.7 ms, of which 4 were two round trips: to the leader, and from it to a quorum.
Under load it took 15 to 45 ms. It waited for its server's previous request, and then for the writes' next [round](beat.md), so for one and a half intervals of 5 to 20 ms.

## The options

| option | |
|---|---|
| **Rounds of reads beside those of writes,** at two fifths of the interval. | They cost 28 messages each, and no sync. |
| **Up to three requests in flight from each server,** as far apart as those rounds. | A later answer also serves the reads of a request that was lost. |
| **A follower polls a wide quorum itself,** while it needs under 20 read indexes a second, on 25 servers. | One round trip. Beyond that rate the leader's shared rounds are cheaper, which is what sank [the last quorum read](beat.md#a-read-index-against-a-quorum-read). |
| A poll that takes the highest *end* of any log, and needs no leader. | Rejected by arithmetic: at 120 writes a second an entry is in flight half the time, and the read would wait for its syncs. |
| Answer before applying, if no entry up to the read index touches the key. | Not built. With reads in rounds of their own, only a server's first read after each commit waits for the applier. Every kind of record would have to say which keys it touches. |
| Drop the round before each append. | It [is still needed](quorums.md#what-the-model-and-the-simulator-found). |

## Why a poll is safe

`core/src/voting/poll.rs` has the argument. A poll needs the leader's answer, and F+2 in all, so it hears no fewer voters than the leader's own round. With a bare majority, or if the answers are late, the reader asks the leader.
The two faults of [the first quorum read](read-path.md#through-the-leader-or-a-quorum-read) do not arise: answers are counted by the membership as of the read index, and a poll ends with its term.
Its messages are notices, so that a break in contact stops them as it does Raft's.

`core/tests/model/polls.rs` enumerates, for 3 and 5 servers, every majority that may hold a write, every voter that may have gone back, every reader and every set of answers. It has no change of membership, which is left to the simulator.
It finds a stale read if a poll trusts a bare majority, the leader alone, or the leader's commit index alone. A scenario catches the second of those too (`PollLeaderAlone`).

## Figures

In the simulator, on nine voters, one round takes 1.45 ms. A poll takes 1.5 ms. Beside rounds of writes that are 9 ms apart, a read takes 5.2 to 6.2 ms, and 17 ms if they are 36 ms apart.

The real servers were 2 ms apart, and all machines were short of processor time, so nothing here shows an idle cluster. The three changes were not timed apart, but the first row has only light load, and the second too many reads for polls.

| before, after | median GET, ms | median PUT, ms | CPU |
|---|---|---|---|
| 25 servers on four shared cores, `live` at 5 MB/s, one run | 17.4, 15.3 | 46, 52 | 26.1 s, 29.0 s |
| nine there, `mix` at 700 a second, with the interval of 25, one run | 36, 28 | 71, 77 | 32.4 s, 33.3 s |
| 25 on 32 cores, `live` at 400 MB/s, two runs; from `16c6663` to a build with other changes too | 39 and 47, 43 and 30 | 79 and 102, 135 and 89 | 17.6 cores, 16.7 |

So where processors are scarce, the extra messages seem to cost the writes a tenth. In the last setting, `pack_wait_ms` of 16 with `round_interval_ms` of 8 took 18.7 cores, and reads still took 44 and 27 ms. The defaults stay.

## Subscribers' lookups

[At the customer's size](../runs/where-the-time-goes.md) a GET that found its bytes in memory took 25 ms on idle machines. A subscriber had one message of lookups in flight, so a lookup waited for half of another's time, and then for its own.
Now up to three overlap, a third of the usual wait apart, as a voter's requests do. A relay gets at most three times the messages, and the leader no more.
In the simulator, where a lone lookup takes 13.4 ms, one among many took 20.3 and now takes 16.1.

## Waking proposers

Every published state woke every proposal that was waiting. A prototype had the applier name its batches, and rechecked on a timer for those that a fence or a snapshot decides. With 2,000 records in flight and applying stubbed out, it raised a relay from under 93,000 to 213,000 a second.
What ships is one task that looks up all the waiting records in each new state (`voter/proposers.rs`). That needs no timer, and nothing of the applier. It has not been timed.
