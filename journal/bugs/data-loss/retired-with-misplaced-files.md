# A drive was `retired` while the only copies lay in the wrong directory on it

**How it showed.** Each drive's files had been put back into `shares/shares/`, as `mv` does when its target exists. The drives were called `retired` at once.

**Cause.** Retiring looked only in the directories that the store reads. There it also mistook a copy of the empty `*.label` for a segment, and so never ended.

**Fix.** It searches the whole drive, eight levels deep, for files that are named after the server's segments, and `status` names the first. It passes over the label.

**Cost.** A backup of segments that lies on a drive keeps it `retiring` until it is moved into `shares/` or off the drive. A directory that the server may not list is not searched.

**Tests.** `a_disk_is_not_vacated_while_segments_lie_in_a_directory_that_is_not_read` and `a_copy_of_the_label_of_shares_does_not_keep_a_disk_from_being_vacated`.
