# A running mirror stopped when its idle source had had 512 leaders

**How it showed.** A source that took no writes was restarted 560 times, with its mirror running. The mirror stopped, and said that there had been too many leaders to tell whether the history was the same. Nothing was lost.

**Cause.** The mirror took a new [mark](mirror-trimmed-old-disks.md) only after a write, and a cluster remembers only its last 1,024 epochs.

**Fix.** At first it also took one after a change of leader. Its mark is now [pinned](mirror-resumed-source.md), and so needs no epoch to be remembered.

**Cost.** That of the pins.

**Test.** `a_pinned_mark_outlasts_any_number_of_leaders_but_not_of_readers`. The test that it replaced also showed that a write renews the mark and a new leader does not,
which `a_pinned_mark_is_renewed_by_a_write_and_by_nothing_else` now does.
