# Catching up in time for a majority

Promise 4 gives F+1 sound voters 20 s. Two things broke that when one of them had been away: [its applier](../bugs/availability/returned-voter-stalls-the-majority.md), and [another follower's link](../bugs/availability/slow-follower-holds-others-back.md).

## Where unapplied entries wait

A follower must store the whole log before it can acknowledge the newest entry, and it stores about four times as fast as it applies. The difference must wait somewhere.

| option | verdict |
|---|---|
| In memory. | Not built. The run below had 1.2 GB. |
| In `raft/`, whose start stays at the checkpoint. | Not built. It needs no new level, but a restart reads all of `raft/` into memory. |
| Nowhere: acknowledge committed entries, and fetch them again. | Not built. It alone would take [the copying](../bugs/availability/needed-voter-copies-too-much.md) out of the wait, but a log with a gap changes elections. |
| **In the archive.** | Chosen. It is synced, has checksums and can be read by pages. The last release cannot open a log that begins after its checkpoint, so this needs level 14. |

Voting is unchanged: an entry is acknowledged once it is durable, and the throttle only delayed that. So the model checker needed no new rule.

A follower begins a backlog only while its throttle holds an acknowledgement. If every slow applier archived, nothing would slow a leader whose majority cannot keep up.
A start reads the backlog once, for its terms and its changes of membership. So does `cluster recover`. A snapshot removes it only after the next checkpoint, or a crash in between would cost the voter its vote.

The leader used to leave four pages unacknowledged, which is 2 MB for each of the follower's syncs. It now sends up to 16 MB, but only as fast as the link has carried the earlier ones.

| three servers on four shared cores; one run each, but for the first | missed | served after |
|---|---|---|
| before, as the tester measured it; three runs | 10 to 18 million writes | 30 to 37 s |
| the backlog alone, in a build for tests, beside simulators | 13 million | 20.2 s |
| with more pages, in a release build | 18 million, 1.2 GB | 12.6 s |

The last two differ in their build too, so the gain of the pages by themselves is not known. In the last, the copying began after about 5 s and ran at 160 MB/s. The voter stayed under 340 MB of memory, and had applied everything after 42 s.

## A window for each follower

One ration protected the leader's link, fed a quorum first, and could not tell whose link was slow. Equal windows would feed all 24 followers at once, and so double the time that a quorum takes behind a slow leader.

So each window is sized by the delay that its own flights meet, and the followers that lack least are allowed four times the delay of the rest. Behind one bottleneck the rest then give way, and behind their own links nobody does. A slow follower soon lacks most, so nothing need judge it.

| what failed, in the simulator | why | change |
|---|---|---|
| With 256 KiB as the least of all windows, a failover at 3.2 Mbit/s never ended, in 6 seeds of 8. | The shared ration had that floor too, but sent only half of it in parts. The whole takes longer than an election timeout. | The floor is 128 KiB. |
| As three voters returned, a write waited 0.51 s, in 2 seeds of 40. | We think that they reached the newest megabyte, which needs no window, together and no longer in turn. | They share that megabyte. |

Both changes were made at once, and all of those seeds then passed.
