# A drive that was taken out of use dropped a file that waited for room

**How it showed.** An older copy was renamed over a segment, on a drive that took no byte. The drive then failed for a few seconds, since its label was missing. Room was made and the drive came back, but the values that the copy lacked were gone.

**Cause.** [The process stays alive](ended-with-unsaved-file.md) for such a file, but only on the disks that it has open. Closing a drive tried once more, and then closed the only descriptor.

**Fix.** A drive is closed only when no such file waits, and the process waits for that too.

**What is left.** The bytes are still given up if the drive has left its path, or fails with an error other than a want of room. That is the loss of a drive.

**Cost.** Such a drive stays `failed` until it has room for the file, and `status` says that a call waits for room.

**Test.** `a_drive_that_is_taken_out_of_use_still_saves_a_file_that_waits_for_room`.
