# Retiring a drive destroyed the files to which another drive had links

**How it showed.** An operator moved each server's segments to a second drive, and left a symbolic link for each. When the second drives were retired, all 48 objects were lost.

**Cause.** A segment's name says [for which disk it was written](copied-files-deleted.md), so a link passed for the first drive's own copy. It was read and verified, and the file behind it was then dropped in its favour.

**Fix.** A share that is behind a link is written again before another copy is dropped for it, and a link is never reused for a new segment. If a numbered directory is a link into another disk's `shares/`,
only one of the two disks is used, as [when all of `shares/` is](one-directory-two-stores.md).

**Cost.** One `lstat` for each layer that is verified, each file that is reused and each directory in a round of rechecking.

**Tests.** `a_drive_to_whose_files_another_has_links_can_be_destroyed_once_it_is_retired` and `a_drive_that_has_a_link_to_a_directory_of_anothers_shares_is_not_used_beside_it`.

**Tried against it.** Relative links, chains of links, and retiring either drive lost nothing. A link to a directory [did](written-to-retired-drive.md), and so did [bind mounts](bind-mount-between-drives.md).
