# A former drive beneath a mount point passed for its successor

**How it showed.** On three servers a new drive was mounted over an earlier one, and added. At a later start the new drives were late. 24 new values were merged onto the earlier ones, and the mounts then hid them.
If the earlier drives had been retired, `status` called the paths `retired`. Either way `lost` called the values on the new drives `gone`.

**Cause.** Drives may change places, so any label of the server's was accepted at any path. [A drive's number](old-copy-of-drive-takes-volumes.md) outdated only its own copies.

**Fix.** `drive add` and `drive remove` outdate the drive that was last used at the path, unless they find it there or at another listed path. If it shows again, it is treated as an old copy.
A retired drive is `failed` while the data directory says that another belongs at its path.

**What is left.** A drive that an earlier release replaced is not outdated, nor is one whose data directory had no room for that.

**Cost.** A drive that was given up for dead, and works again, needs `drive add` before it takes shares. It is read as before.

**Tests.** `a_replaced_drive_that_shows_again_takes_no_shares`, `a_removed_drive_that_shows_again_takes_no_shares` and `a_retired_drive_that_shows_again_is_not_taken_for_its_successor`.
