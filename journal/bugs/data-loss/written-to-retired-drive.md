# Shares were written through a link to a drive that had been retired

**How it showed.** On each of three servers, one drive had a symbolic link to a directory in another's `shares/`, so only one of the two was used. The other was retired. Two seconds after `status` called it `retired`,
the first drive opened, and the server moved the shares back through the link. When the retired drives were taken away, 36 of 48 objects were lost.

**Cause.** [A lock](one-directory-two-stores.md) kept the two apart, and whichever opened first got it. A drive that has been retired holds no lock.

**Fix.** A drive whose `shares/`, or a numbered directory in it, is a link into the `shares/` beside another drive's label is never used, and says why. So the drive that has the files is the one that opens.

**Cost.** Such a drive is refused even if the other is not listed. The rule [now covers every link and mount](bind-mount-between-drives.md).

**Test.** `nothing_is_written_through_a_link_to_a_drive_that_has_been_retired`.
