# Restores in stages

**What holds now.** A new cluster is a stranger to each bucket until a finished restore has filled it. That is inferred from what the cluster already keeps (`backup/src/restore/earlier.rs`). A restore that leaves out what the cluster may never have had exits with 1, and the next head begins a branch.

**The problem.** [Restoring the rest after `--only` brought back nothing](../bugs/backups/staged-restore-restores-nothing.md). A key that the cluster lacks was either never restored, or restored and deleted. Once the log is trimmed, only knowing what earlier restores covered can tell.

## Which buckets were covered

| option | what is against it |
|---|---|
| Record each part's buckets in the log, from level 14. | It is exact, but clusters that `f2a1a64e` has restored in part need an inference anyway. That would be two mechanisms. |
| One mark for each bucket, so that the runs of positions name them. | `--only a --only b` would become two restores, and could change `a` before it finds a conflict in `b`. |
| Look for restored values in the bucket. | A live bucket has replaced them all within minutes. |
| **The bucket's own mark, or else the hash of the part's mark.** | A bucket that was one of several, and has been deleted, leaves no trace but its line in the log. |

A part's mark is a hash of the head's point and the buckets' names, and has the head's serial number and position. So a part is recognised while the backup lists its head, and a single bucket's name can be tried against it. An unknown mark counts as a whole restore, which only adds doubts.
A part did not adopt a bucket that the operator had made for it, since it adds no credentials, and a later restore would then trust that bucket. In another cluster all credentials are suspended anyway, so there it now does.

## A restore that was killed

With encoders at work, the log may be trimmed before a killed restore is resumed. Every value that it had not yet written was then in doubt too.
We first meant to restore them all regardless, which would bring back what a client had deleted meanwhile. Instead the restore counts: the cluster knows how many positions it has taken, and if as many of its values and buckets are still there, nothing was deleted.

## What is left out

Leaving such a restore unfinished would have needed no new mark, but would stop a live cluster's backups and expiry until somebody answered. So it finishes under a mark of its own. Ten tests had expected status 0 from a `--keep` that left values out; they now expect 1 and its message, and assert the same state.

## Positions

[Sequencers went back](../bugs/wrong-answers/sequencer-goes-back-after-a-restore.md), because positions did.

| option | what is against it |
|---|---|
| Put the line's time before its position. | Lines' times need not rise, and programs may take a sequencer for a position. |
| An epoch in the state of `notify`. | A new state would send old events with higher sequencers. |
| Skip a fixed distance, as a recovery does. | Two restores of one head would give out the same positions. |
| Have the voters skip to their own time. | We wrote this first. But their time advances only with writes, and is 0 in a new cluster. |
| **The restore names the position: its time in microseconds.** | It needs level 14. A clock that is behind the last restore's gives only the fixed distance's protection. |

The skipped range is now wide enough for a later head's appends, so an unfinished restore that is finished with such a head gives them their old positions too.
