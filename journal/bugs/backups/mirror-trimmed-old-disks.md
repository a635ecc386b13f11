# The mirror followed old copies of the disks once their log had been trimmed

**How it showed.** All of the source's disks were put back from old copies. The cluster then took writes beyond the mirror's position, and its log was trimmed or capped beyond that too.
The mirror saw an ordinary gap, listed both stores, and deleted or overwrote the only copies of the lost writes. It exited with 0, and so did a restore, which brought back nothing.
A running mirror could also put a key's old value into the copy before it had read the log again.

**Cause.** The cluster has the same id, generation and addresses, and the one line by which the mirror knew its history was gone. A key that only the copy has looks just like one that was deleted in the gap.

**Fix.** Clients can ask for [a mark](../../../docs/ordered-log.md#marks) of the history, and whether the history continues from an earlier one. The answer comes from [the list of epochs](../../decisions/divergence.md), which no trim touches.
The mirror asks between every read of the source and acting on it, and syncs the new mark first. So even after a crash, its mark covers every value in the copy. A restore asks too.

That relies on the history having a new leader after it has gone back, as it has after any restart. [Resumed voters](mirror-resumed-source.md) need more.

**Cost.** One request and one sync for each round of keys, which adds a round trip and a sync to each key's time. State from earlier versions has no mark. It is taken up if the source still has its last line,
or the object that this line put. Otherwise nothing tells a trim from old disks, and the mirror stops until it is given `--start-over`.
The source must be upgraded before the mirror.

**Test.** `a_mirror_stops_for_old_copies_of_the_disks_although_their_log_has_been_trimmed_since`, `a_key_that_is_on_its_way_when_the_disks_go_back_does_not_go_back_in_the_copy`
and `a_killed_mirror_resumes_across_restarts_and_a_trim_and_so_does_one_without_marks`.

**Tried against it.** State that the last release wrote, with and without old disks and a trim, and a recovered source: no object was destroyed. Two ordinary cases were refused, [other buckets](mirror-forgets-its-mark.md) and [an idle source](mirror-idle-source-forgets-mark.md).
