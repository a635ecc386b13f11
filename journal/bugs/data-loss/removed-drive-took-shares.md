# `drive remove` accepted an empty drive that then took shares

**How it showed.** A drive that had just been added was removed again on all three servers, just before a volume was written. The commands succeeded, and so did `status --wait-up`. The drives were taken out, and 15 of 16 objects were lost.

**Cause.** The command [looked for segments](working-drive-removed.md), and then changed the list. The server takes up to 2 s to notice that, and a volume reaches all servers at once.

**Fix.** A server lets go of a drive that is empty and no longer listed. The command waits until it can lock the drive, and looks again. If a segment has arrived, it puts the list back and refuses.
A server that opens a drive reads the list again once it has the lock.

**Cost.** Removing an empty drive from a running server takes up to 2 s, and fails after 30 s if that server is stalled.

**Test.** `an_empty_drive_is_not_removed_if_a_share_reaches_it_before_its_server_notices`.
