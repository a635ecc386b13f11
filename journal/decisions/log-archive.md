# The Raft log served from disk, and servers that lag

**What holds now.** A voter keeps at most 64 MiB of the Raft log in memory. Older entries go to an archive on disk, but only while another voter
lacks them. The leader feeds a follower from there, on other threads. A server that is five seconds behind is `recovering`.

## The problem

The log was kept only in memory: 64 MiB, or 192 MiB while a snapshot was being sent. Under steady writes, a copy that outlasted those 192 MiB
found the log gone when it ended, and began again. In outside testing, a voter that had been paused for 8 s installed seven snapshots in a row. It
answered 503 throughout, while `status` called it up and counted it as spare.

## What was chosen

| question | choice | rejected |
|---|---|---|
| Where do old entries lie? | In files of their own, whose names give the index and the term. A restart lists them and reads none. | Keeping the segments of `raft/`. That saves a second write, but a segment also holds entries that a later leader replaced, so it can be understood only by reading those that follow. And damage there costs the server its vote. |
| Who keeps them? | Every voter, by the checkpoints in the others' pings. | The leader alone, by Raft's progress: an election would then cost a snapshot. A replicated watermark: a voter that is copying a snapshot could not see it, and it adds records to an idle log. |
| What about the log after a snapshot? | The same rule. A voter that is copying reports an old checkpoint, so nothing is dropped. | A pin at the copy's source, which is a follower, while the log comes from whoever leads later. |
| For how long? | For a running voter, up to a quarter of the disk. For one that is away, ten minutes; then up to six hours, while the archive is smaller than the index or costs a sixteenth of the live bytes. | Six hours in any case. Live video deletes what it writes, so with one server down the other 24 would keep far more log than there is data, and break promise 5. |
| How does Raft read them? | It is told that they are unavailable for now. A page of 512 KiB is read on another thread, and lent to Raft for one append. | A cache that Raft reads through, which would stall heartbeats on a cold disk. |
| What sets the pace? | At most four pages are unacknowledged, and the follower delays its acknowledgements while its applier is 8 MiB behind. | A fixed rate, which is either slower than the writes or faster than the applier. |
| What is lag? | Being behind where a peer was five seconds ago, until the gap is under one second. | A number of entries, which means nothing without the load. |

Every archived entry is committed and checkpointed, so its own server never depends on it. That is why a bad frame cannot be mistaken for a lost
tail: the archive has no tail that matters. The reader stops at the bad frame, the leader gives up that file and those before it, and the follower copies a
snapshot. Nothing scrubs the archive, so rot there is found only when it is read.

## Measurements

`benchmarks/catch-up` kills a follower under `bench order`, and starts it again later. All servers shared one 32-core machine and one disk
with builds and tests, at a load average of 60 to 150, so the counts can be trusted and the times cannot. Latency is the median of each second's p99.

| keys | voters | mutations/s | stopped | archive | snapshots | caught up in | p99 while stopped | p99 while catching up |
|---|---|---|---|---|---|---|---|---|
| 10^6 | 3 | 19,852 | 30 s | 5 MiB | 0 | 7.5 s | 89 ms | 238 ms |
| 10^7 | 3 | 19,445 | 300 s | 245 MiB | 0 | 87 s | 85 ms | 5,161 ms, and 3,278 requests failed |
| 10^7 | 3 | 19,326 | 300 s | 250 MiB | 0 | 45 s | 1,778 ms | 1,221 ms |
| 10^6 | 5, and the leader is killed halfway | 15,005 | 300 s | 191 MiB | 0 | 40 s | 199 ms | 483 ms |

The late voter replayed 86,000 to 149,000 mutations a second, and stayed under 410 MiB. These runs do not show that catching up leaves the clients' latency
alone. We suspect the other load, since the third run was as slow before the voter was stopped, and [later runs](../runs/scaling-runs.md#a-voter-that-falls-behind) on cores of their own bear that out:
catching up took the p99 from between 14 and 36 ms to between 24 and 76.

## What failed

- The first version kept six hours of log for any absent voter, even one that the log no longer reached. We found that by reading it against promise 5.
- The rule for elections on full disks at first stopped all trimming, including that of the archive. A power cut brings back files whose removal was not synced, so
  four of 300 `--fill` seeds ended with no room for a vote. Removals are now synced ([more](full-voters.md#elections-and-full-followers)).
- We let the leader probe any follower from its commit index. That got round the delayed acknowledgements, so a follower was fed with no regard to its applier. The test with
  a stalled log showed it. Only a follower whose log has no room is now probed so.

## What is left

A voter that installs a snapshot gives up its own archive, so if it leads soon afterwards, another late voter may need a snapshot too. The time
that a peer has been away is counted from this server's start, so restarts can lengthen the ten minutes. While an archive is too large to be cheap, the
cluster is not `settled`.

The steps of this mechanism are in [the design](../../docs/design/catching-up.md#catching-up).
