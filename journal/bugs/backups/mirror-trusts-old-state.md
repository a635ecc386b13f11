# The mirror destroyed lost writes if its state had gone back too

**What holds now.** The copy itself has a mark of the source's history, which covers every change to it. So the mirror stops whatever has become of its state. See [the second fix](#the-second-fix).
The first was removed when [backups](../../decisions/backups.md#what-the-mirror-lost) took over the job of keeping lost writes, and the bug was open again for a while.

**How it showed.** In review, and then in tests. The mirror's state directory was put back from the same backup as the cluster's disks. The mirror replaced the only copies of lost writes with the older values
that the log had next, or deleted them in a gap, and exited with 0. The restore passed over a lost write of a value that its key had had before.

**Cause.** The source and the state agree, and the mirror replaced whatever the copy held without looking at it.

**Fix.** Until a run has caught up, and during a listing, it holds each object against its notes before it replaces or deletes that (`mirror/src/ledger.rs`). The object must be what the key's last note says, or the same as the source's.
The mirror also notes *stages*: how far the destination had got when the copy was complete up to some position. An object that is later than the first stage after its last note is not the mirror's, whatever its value.
A cluster shows that by its positions. Another store shows it by its times, which are given 20 minutes of slack and can only make the mirror stop. It then stays stopped until it is told to start over, and the restore makes no use of its position.
The restore asks the same of each key that it would keep. [Some cases are left](mirror-old-state-hides-a-write.md).

| other ways | what is wrong with them |
|---|---|
| See whether the destination's pin has moved on. | A crash, or a request that comes late, moves it too. Other stores have none. |
| Keep a counter in the destination. | The copy would have an object that the source has not. |

**Cost.** Each run reads the notes when it starts, and each key takes one more request to the destination until it has caught up. A stage takes a request and a sync, at most every five seconds.
An object that somebody else has put into the copy now stops the mirror, if it would have been replaced or deleted then.

**Test.** `16c6663:a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write_in_a_gap`, `16c6663:an_old_state_makes_neither_the_restore_nor_the_mirror_give_up_a_repeated_value`
and `16c6663:an_object_is_excluded_only_if_it_is_later_than_every_write_that_may_have_made_it`.

## The second fix

Only the destination has not gone back, so the evidence must be there. [`witness.rs`](../../../crates/mirror/src/witness.rs) puts it there before each change.

| where the mark could be | verdict |
|---|---|
| In an object of the copy. | Every listing would show it, and `rclone check` would fail. |
| In each object's headers. | The copy's headers would differ, each write would need a read first, and a delete would leave nothing. |
| In a bucket of its own. | The key may not be allowed one, and Amazon's names are global. |
| **In the name of an unfinished upload.** | Chosen. It covers repeated values and deletes, which the notes did not. |

Our own guide asks for a rule that aborts old uploads. Stopping whenever the mark is gone would stop every weekly mirror. So the state keeps the store's own date for its last mark, and the copy must have no younger object.
(Comparing whole dates stopped a sound mirror: objects have milliseconds, and uploads do not.)

**A second reading** closed three holes.

- *A store that refused uploads got only a warning.* It now gets the mark as an empty object. That is taken out at a clean stop, so that a finished copy equals its source, and the next run goes by its date.
- *A key that could begin uploads but not list them* left one more for each batch, for good. That is just what Amazon's `PutObject` right gives. Now the first refusal ends the use of uploads for that run.
- *A lost delete* leaves no younger object. So without its mark the whole copy is compared with the source. If the key had yet to be copied by the old state, nothing can show the delete, but nothing is destroyed either: the key is copied.

**A copy that only earlier releases wrote** has no mark, and stopping for that would stop every upgrade. Their trail has a last stage, though, so the first run stops if the copy has a later object that differs from the source's (`unmarked.rs`,
“an old state is noticed although only an earlier release has written the copy” (since removed or renamed)).

**What nothing can show.** Let the mark be gone, the source's log trimmed, and the lost write's date within the precision of the last date that the state knows: a second, or 20 minutes for an earlier release's in a store of another kind.
A sound mirror that copied a value then, which the source has overwritten since, leaves the same copy, state and source. An earlier release's notes could tell the two apart for the keys that they still have; we do not read those.

The upload is visible, but holds no bytes and is in no listing of objects. Some stores refuse to delete a bucket until it is aborted. An object in every store would be seen by every reader, so the upload stays the first choice.

**Cost.** Three small requests for each bucket and each batch of changes, of which a write waits for two, made together. Throughput has not been measured.

**Tests.** `a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write`, `an_old_state_hides_no_repeated_value_in_another_kind_of_store_even_in_a_gap`, `an_aborted_mark_hides_no_lost_delete`,
`an_old_state_is_noticed_in_a_store_that_refuses_to_begin_list_or_abort_uploads` and `an_aborted_mark_stops_the_mirror_only_if_its_state_is_old`.
