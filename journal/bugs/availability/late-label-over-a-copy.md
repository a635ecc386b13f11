# A late disk went unnoticed if it hid a copy that had a label

**How it showed.** By reading, and then in the simulator. Two of three servers had started on copies of their `shares/`. Their real disks were mounted over those, with labels that a crash had left higher than any that was noted.
The servers counted as having no label, and the set took no values until they were restarted or an operator reopened it.

**Cause.** Only a server that had never had a label [looked for a higher one](late-label-is-not-noticed.md).

**Fix.** Any server that misses its label restarts for a higher one, which it would have accepted at its start.

**Cost.** None but that restart.

**Test.** `a_late_disk_with_a_newer_label_is_noticed_although_it_hides_a_copy_that_has_one`.
