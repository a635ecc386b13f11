# A directory of shares that was reached by two paths was emptied

**How it showed.** An operator moved `shares/` onto a drive, and left a symbolic link. Within 8 s of the start every segment was gone.

**Cause.** The lock and the label were on a disk's root, and not on `shares/`. Two stores worked on the same files, and each share seemed to have two copies. A drive's store was also opened, which writes footers, before a second path to the same label was refused.

**Fix.** A store locks `shares/` itself when it opens, and again if the path comes to lead elsewhere. The second disk fails, and says why. A label is reserved before its drive is opened. A file with a second hard link is never reused for a new segment.

**Cost.** One more descriptor for each disk.

**Tests.** `a_directory_of_shares_that_is_reached_by_two_paths_is_used_once` and `a_directory_that_two_disks_reach_is_claimed_by_one`.
