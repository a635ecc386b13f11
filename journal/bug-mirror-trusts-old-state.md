# The mirror destroyed lost writes if its state had gone back too

**Open again.** The fix below was removed when [backups](backups.md#what-the-mirror-lost) took over the job of keeping lost writes.
`a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write` is expected to fail.

**How it showed.** In review, and then in tests. The mirror's state directory was put back from the same backup as the cluster's disks. The mirror replaced the only copies of lost writes with the older values
that the log had next, or deleted them in a gap, and exited with 0. The restore passed over a lost write of a value that its key had had before.

**Cause.** The source and the state agree, and the mirror replaced whatever the copy held without looking at it.

**Fix.** Until a run has caught up, and during a listing, it holds each object against its notes before it replaces or deletes that (`mirror/src/ledger.rs`). The object must be what the key's last note says, or the same as the source's.
The mirror also notes *stages*: how far the destination had got when the copy was complete up to some position. An object that is later than the first stage after its last note is not the mirror's, whatever its value.
A cluster shows that by its positions. Another store shows it by its times, which are given 20 minutes of slack and can only make the mirror stop. It then stays stopped until it is told to start over, and the restore makes no use of its position.
The restore asks the same of each key that it would keep. [Some cases are left](bug-mirror-old-state-hides-a-write.md).

| other ways | what is wrong with them |
|---|---|
| See whether the destination's pin has moved on. | A crash, or a request that comes late, moves it too. Other stores have none. |
| Keep a counter in the destination. | The copy would have an object that the source has not. |

**Cost.** Each run reads the notes when it starts, and each key takes one more request to the destination until it has caught up. A stage takes a request and a sync, at most every five seconds.
An object that somebody else has put into the copy now stops the mirror, if it would have been replaced or deleted then.

**Test.** `16c6663:a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write_in_a_gap`, `16c6663:an_old_state_makes_neither_the_restore_nor_the_mirror_give_up_a_repeated_value`
and `16c6663:an_object_is_excluded_only_if_it_is_later_than_every_write_that_may_have_made_it`.
