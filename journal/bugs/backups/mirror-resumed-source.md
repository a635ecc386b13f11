# The mirror followed a source whose voters had all been resumed from snapshots

**How it showed.** By reading, and then in a test. All the voters go back together with their memory, so their leader goes on in its term. The cluster takes writes beyond the mirror's position, and its log is trimmed.
The mirror saw an ordinary gap, deleted and overwrote the only copies of the lost writes, and exited with 0.

**Cause.** [A mark](mirror-trimmed-old-disks.md) named a Raft index and the leaders up to it. Both histories have those.

**Fix.** The mirror *pins* each mark before it acts on it: the cluster commits a row with the mirror's random id and the mark's index (`core/src/state/machine/pins.rs`). The row moves only from where the mirror left it.
So a history that has gone back to before a pin never reaches it, however long it grows. A destination that is a cluster is pinned too, if its key may read all buckets.

| other ways | what is wrong with them |
|---|---|
| A hash chain over all entries. | To answer for any mark, the cluster would have to keep all its values for ever. The cap on history exists to prevent that. |
| A new epoch every second. | The last second is missed, and 1,024 epochs would last for 17 minutes. |
| Delete nothing in a gap. | The copy would never be complete again, and overwrites would still destroy. |

**Review.** Real servers were tried with a read-only key, a full disk, every voter wiped in turn, `cluster recover`, and state from both earlier versions. An idle source gets no pin, from repeated runs or a running mirror.
But [another key could drive a pin out](reader-stops-mirror.md), and [a pin could be made again](replayed-pin-hides-resumption.md).

**Cost.** Each round of keys waits for one write without a value in the source, where it used to wait for a read. So a source that can commit nothing is not copied meanwhile. An idle source is only read.
There is a new kind of write in the Raft log, and a new table of at most 2,048 rows. Old records have the effect that they had. Disks that lack a pin stop the mirror, even if they lack no write.

**Test.** `a_history_that_goes_back_under_one_leader_never_continues_from_a_later_pinned_mark` has two such histories. No test can take a process back with its memory, so
`a_mirror_stops_for_a_source_that_has_gone_back_and_kept_its_leader` puts back old disks, and writes their leader into the mirror's mark.
