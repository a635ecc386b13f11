# A drive that replaced one that hung was never used

**How it showed.** After `umount -l`, a new drive and `drive add`, the path was still `failed: it does not answer`.

**Cause.** The server awaited its last call to the old drive for ever, so as not to block one thread after another.

**Fix.** It gives that call up when the mounts at or above the path change, or when the configuration is touched, which `drive add` now always does. The commands themselves wait at most 5 s for each look at a drive.

**Cost.** Each such call keeps a thread. After 16 at one path, the server tries no more until it restarts, and says so.

**Test.** `a_drive_that_replaces_one_that_hangs_for_ever_is_used`.

**Tried against it.** Drives whose reads or writes began to hang while they were in use, or being retired. No request waited, the replacement was used, and nothing was lost with another server down.
A hung call keeps the old drive's lock. `status` blamed "another server" for that, and now names the call first.
