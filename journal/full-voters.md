# Voters that fill

## The problem

Only shares respected the reserve. Keys did not, and every voter stores every key. Empty objects on a full set, or ordinary
PUTs whose values went to other sets, took the voters' last byte. Then no delete could be logged and no leader elected, so every
set refused reads too. Outside testing found it. Meanwhile the leader kept adding proposals, and their repeats, to a log that
could not commit.

Refusing keys early was the small part. A delete *takes* room at first: an entry in the Raft log, a line of history as long as its
key, and a tombstone as long again. Room comes back only when compaction has carried the tombstone to the row that it hides, and
compaction wrote a whole level before it freed any of it.

With three servers on disks of 32 MiB, the old binary answered `no leader has been elected` in each test that fills them. With two
followers' logs stalled, 40 MiB of deletes put 42,242,048 bytes into the leader's log.

## What was chosen

| question | choice | rejected |
|---|---|---|
| Who knows that the voters are short? | Each voter reports its room in pings, and relays pass on the result. | A replicated flag, which cannot be committed when it matters most. |
| Who refuses? | Gateways, before the body is read. The leader also rewrites writes that are under way into refusals. | Gateways alone: a subscriber hears up to 200 ms late, and in the simulator that was enough to use up the reserve. Dropping the proposals: clients would get a timeout and an unknown outcome. |
| Whose room counts? | A majority's; but once a majority is nearly full, the first voter to reach its reserve. | A majority's alone: see below. Any voter's: one bad disk would stop all puts. |
| What about history? | It stops growing, and never has more than an eighth of the disk. | Cutting it at once, which takes more from its readers than is needed. |
| How does compaction fit? | In slices of a quarter of the free space, each committed. Tombstones are carried down whatever it costs, once they and what they hide amount to half the free space. | A reserve as large as a level. |
| How are elections paid for? | A ballast file, released in small steps when the log finds no room. | Zeros kept ahead in every segment of the log, which would add to every segment's cost. Reads without a leader, which stall on any uncommitted entry. |
| What if a snapshot does not fit? | The server waits, says so, and checks the leader's size before it pulls again. | Dropping the old index first. A majority does hold all that is in it, but the server would count as a lost disk. |
| What bounds the log? | The leader drops proposals beyond 16 MiB uncommitted. | Raft's own `max_uncommitted_size`, which does not count what a new leader inherits. |

The queues beside it were bounded too: a follower's unpersisted jobs (256 MiB, since entries that a later leader replaces stay in
the queue), the messages held for a stuck writer, and the records that a relay is proposing (64 MiB). The applier's queue holds only
entries that are in the log.

## What failed

The first version passed six of the seven tests with real processes. In the simulator, 21 of 45 seeds still failed after three
rounds of fixes. Each of these was a separate way to wedge:

- **A follower checkpointed more slowly than the leader wrote,** so its log took the reserve. Followers now stop taking entries,
  and the leader keeps to the pace of the slowest for up to five seconds.
- **Compaction freed nothing on an idle server.** The state machine kept its old view of the index until it next wrote, and the view
  kept the removed tables open. Neither the simulated disk nor the tests' shim counted such files. The simulated disk does now.
- **Deletes made the index grow.** The levels may hold an eighth of the index in tombstones, which is more than a reserve.
- **Voters do not fill together.** Their indexes differ by their garbage, so one reached zero while the majority still had room, and
  could never apply the deletes.
- **A slice could end only between two tables,** so one large run above a sparse table still did not fit.
- **Flushes ran ahead of a compaction that had only just begun,** since it counted as under way only after its first step.
- **The ballast was spent in 14 ms,** between two ticks of the driver. Room is now judged before every round while it is scarce.

## What is left

A full voter that the majority has left behind serves nothing until it has room, though it could forward its reads as a subscriber
does. With a disk that is over half index, that includes any voter that needs a snapshot. The ballast is small, 512 KiB, because promise 5
counts it; if more than half of that is uncommitted when every disk fills, the next election waits for room. On a file system that
keeps blocks for root, a root process can fill it so far that releasing the ballast frees nothing.

## Keys that were refused too early

`--fill --replay 50069`, at `a5da2a6`, failed with "keys are refused too early". We suspected the rule that lets the first voter to reach its reserve stop new
keys. That rule did as it should: one voter really was full. It held the same rows in 478,660 bytes and 238 tables that another held in 352,987 bytes and 103.

A key that falls between two tables gets a table of its own, and compaction joins that to its neighbours only if it counts as small. With the simulator's sizes
a table of one long key did not, for two reasons. Its file repeats the key three times, and so was over a quarter of the largest file on so small a disk.
And it was measured against `table_bytes`, although no table ends by that setting before its first chapter does. Each such table made more gaps for the next keys to fall in.
A table is now judged by what it holds, against the size that tables really reach. The seed then took 698 keys, where it had taken 504. By our reckoning the default
sizes were affected only on disks of a few MiB.

## Open failures

Of the `--fill` seeds below 1,500, six fail with `no progress`, both before that fix and after it: 906, 915, 961, 1079, 1203 and 1337. In each, other programs
have filled every voter's disk, and one voter then answers no read for a minute.

- In 906, 915, 1079 and 1203 a follower that cannot checkpoint has over four times `log_keep_bytes` in memory, so it takes no more entries and stays a few behind.
  The check excuses that only at one moment, and only by counting its own deletes. We have not settled whether the server or the check should change.
- In 961 all three voters remain pre-candidates after the power cut, although two have the same complete log. We do not know why.
- In 1337 a voter has been left behind with no room for a snapshot, and giving up its index does not make enough.

Before the fix 1041 failed in the same way, and in 206 a voter
gave up its index although the check found room for a snapshot. The fix only changed the course of those two.

While the voters are full a record can take over 10 s to commit. A voter that gives up its index may then take it back after 5 s, be superseded, and ask
again, several times over. That costs time and incarnations, and nothing else.
