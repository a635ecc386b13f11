# Shares that are lost before their pack commits

**What holds now.** At every start, and whenever it finds the share of an uncommitted pack damaged, a server proposes a `Retract`
record. Covers that were begun before that record no longer count the server, and it is `recovering` until it holds every pack that
committed earlier. A gateway whose cover has lapsed asks the set what it holds, and proposes the same batch again.

## The problem

A cover is counted when the shares are acknowledged, and used when the batch's record is applied. For the first pack of a slow upload,
minutes lie between the two. The voters counted a cover again without the servers that had a new incarnation. But a server that lost
only `shares/`, or one file, or one block, kept its incarnation. It repaired the packs in the table, of which this was not one, and
said `up`. So servers could lose the pack one after another, with never more than one of them faulty.

We knew from a test with real processes: during a PUT of 6 MiB, 3 of 5 or 15 of 25 servers lose their shares in turn. The PUT got 200, and
the key 503. The same happened with an old copy of `shares/`, with files removed from a running server, with rot, in a second set, and to a guest.

The simulator had missed it because a server with rot counted as faulty for the rest of its run. No fault took shares alone and then
believed the server when it said that it had recovered.

## The options

| option | why not, or why |
|---|---|
| The server stays `recovering` until the batches that were open at the loss are decided. | One stalled upload would keep it so for as long as its client liked. The replicated state does not know which batches are open, either. |
| The gateway confirms every cover that is older than some limit, just before it proposes. | It rests on a clock. The gateway can pause after confirming, and a record can be delayed for any time. |
| Every loss is a rejoin. | A voter would copy the whole index for one bad block, and a start cannot tell whether anything is missing. |
| Peers remember how many shares each server has written, and tell it at its start. | A count shows a missing end, but not a file that is missing from the middle. It also needs a peer that remembers. |
| **A record withdraws the acknowledgements.** | Chosen. The order alone decides whether a pack commits before the record, and is owed, or after it, and does not count the server. |

The record moves the Raft index that a rejoin already set for this purpose, so the replicated state has no new field. A server retracts at
every start because it cannot know what it has lost while it was down. That also means that nothing has to be remembered across a
crash in the middle of a recovery.

## Keeping uploads alive

By itself, that would fail every long upload at every restart of any server: a cover has no acknowledgement to spare. Two changes prevent that.

- A batch whose cover has lapsed used to be *decided* as uncovered, which let the holders drop its shares. Now it does nothing, and the
  gateway sees from the state that it never can. So the gateway may propose the same batch with new covers. It gets them by asking
  each server for its levels, and keeps the old acknowledgements of servers that have not retracted.
- If a server really has lost a share, or has gone down again, the gateway reads the pack back and disperses it again. This must fit in the time of one
  request, so an upload of gigabytes can still get 503 when a disk is lost. Before, every upload in several packs did.

## The cost

A start costs one small record. Each batch that is under way at that record, and counted that server, takes one read index, one question to
the set and one more round of Raft. By projection that is two or three rounds, or under 100 ms, once; it has not been measured under load. In 1,000
seeds of the simulator, covers were confirmed 3,956 times and a pack was read back 79 times.

## What else it showed

- A running server did not notice that the whole of `shares/` was gone until the scrub or a read came by, since a directory that could not be listed
  was simply tried again later. A directory that is missing now counts as empty.
- A subscriber's old disk no longer needs to be recognised by its peers for this case. So the planted flaw `TrustOldShares` now switches
  off a subscriber's retraction at its start too.

The steps of this mechanism are in [the design](../../docs/design/damage.md#a-share-that-is-lost-before-its-pack-commits).
