# A running mirror stopped when its idle source had had 512 leaders

**How it showed.** A source that took no writes was restarted 560 times, with its mirror running. The mirror stopped, and said that there had been too many leaders to tell whether the history was the same. Nothing was lost.

**Cause.** The mirror took a new [mark](bug-mirror-trimmed-old-disks.md) only after a write, and a cluster remembers only its last 1,024 epochs.

**Fix.** It also takes one when the leader has changed and the Raft log has grown by 256 entries.

**Cost.** Old disks from before such a mark stop the mirror, even if they lack no write.

**Test.** `a_mark_is_renewed_by_a_write_and_before_an_idle_source_can_forget_it`. The restarts take five minutes, so they were run by hand.
