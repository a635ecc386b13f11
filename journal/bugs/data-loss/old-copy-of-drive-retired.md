# An old copy of a drive was retired in place of the real one

**How it showed.** Three servers started before their drives were mounted, on [the old copies beneath the mount points](old-copy-of-drive-takes-volumes.md). `lost` called the 48 values on the real drives `gone`, which invites deleting them.
After `drive retire`, all three paths were `retired`, which says that the drives may be destroyed.

**Cause.** An old copy took no shares, but otherwise stood for the drive.

**Fix.** While a server uses an old copy, the real drive counts as absent, so its values are `unreachable`. The copy stays `retiring` until `drive add` has accepted it.

**Cost.** A drive that was restored from a backup needs `drive add` before it can be retired.

**Test.** `an_old_copy_of_a_drive_is_not_retired_and_the_real_one_counts_as_absent`.
