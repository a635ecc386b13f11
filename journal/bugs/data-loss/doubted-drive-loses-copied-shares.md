# A drive of another history gave up the shares that had been copied off it

**How it showed.** A server ran on an old data directory, so [nothing on its drive was to be freed](old-data-directories-empty-drives.md). An operator copied the drive's files into that directory, and retired the drive.
When the right directory was put back, the values could not be read.

**Cause.** The rule for second copies did not look at the doubt. It dropped the drive's copy for one that the old history was free to prune.

**Fix.** A drive that is in doubt keeps its copies. They are judged again when the doubt ends.

**Cost.** None.

**Test.** `a_drive_of_another_history_keeps_the_shares_that_have_been_copied_off_it`.
