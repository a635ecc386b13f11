# A drive was `retired` while unread files on it held the only copies

**How it showed.** Three files on each server's drive could not be opened at a start. The drives were retired and taken away, and 17 of 96 objects went with them.

**Cause.** Retiring ended when the index had no layer on the drive. A file that could not be listed has none in the index.

**Fix.** It ends only when a fresh listing shows that every segment has been read and is unchanged, and that no renamed segment lies beside them. Until then `status` names the file. `drive add` takes back a retired drive that still has segments.

**Cost.** A drive with a file that can never be read stays `retiring` until an operator deletes that file, or unmounts the drive.

**Tests.** `a_drive_is_not_retired_while_it_has_a_file_that_has_never_been_read` and `a_retired_drive_that_still_has_shares_is_taken_back`.

**Tried against it.** All drives of all servers were retired at once, with restarts in the middle, and then destroyed. Nothing was lost, nor were the shares that are kept after a recovery.
