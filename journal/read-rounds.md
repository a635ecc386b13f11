# Reads in fewer rounds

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
