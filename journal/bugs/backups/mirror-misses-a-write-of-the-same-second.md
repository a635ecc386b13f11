# The mirror deleted a lost write that had been copied in the second of its mark

**Found by** a model that tested what the journal admits. The source's disks and the mirror's state went back to a snapshot, a lifecycle rule had aborted the mark, and the log was trimmed. The mirror deleted the only copy of a write, and exited with 0.

**Cause.** Without a mark, the copy is judged by whether any object is younger than the last mark that the state knows. Those dates are whole seconds, and an object of the same second passed for older.

**Fix.** In a cluster, an object of that second is judged by its position. For another store, a date goes into the state only once its second has passed.
Stopping for any object of that second that differs from the source's would also have stopped a sound mirror whose key had changed since.

**Cost.** A run to another kind of store takes up to a second longer to end. One that finds its mark aborted no longer waits a second to begin.

**Test.** `an_aborted_mark_hides_no_lost_write_of_its_own_second` and `what_another_kind_of_store_gets_after_a_run_is_dated_later_than_the_mark`.
