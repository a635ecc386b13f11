# The mirror follows old copies of the disks once their log has been trimmed

**Open.** It takes more than F old disks.

**How it shows.** All of the source's disks are put back from old copies, while the mirror is not running. The cluster then takes writes beyond the mirror's position, and its log is trimmed or capped beyond that too.
The mirror sees an ordinary gap, lists both stores, and deletes or overwrites the only copies of the lost writes. It exits with 0.

**Cause.** The cluster has the same id, generation and addresses, and the one line by which the mirror knows its history is gone.

**What was considered.** Sampling stops the mirror if it meets an old key that differs, but a key that only the copy has looks just like one that was deleted in the gap. Stopping at every gap would break the promise
that the mirror resumes across a trimmed log. A fix needs a name for the history that outlasts a trim. The servers have one (`core/src/model/lineage.rs`), but clients cannot ask for it yet.

**Meanwhile,** run `mirror --restore` before the writers are let back in, which [does notice](bug-restore-after-old-disks.md).

**Test.** `a_mirror_stops_for_old_copies_of_the_disks_although_their_log_has_been_trimmed_since` is expected to fail.
