# `get` succeeded before its file was on disk

**How it showed.** By reading, and then with a disk whose sync fails. `get` replaced its target and exited with 0 while the bytes were only in memory. A script that then deleted the object would lose it to a power cut, or to an error that the file system reports late, as NFS does.

**Cause.** The file was renamed into place without a sync.

**Fix.** It is synced first, and a failure leaves the target as it was.

**Cost.** One sync for each file.

**Test.** `a_get_fails_if_its_file_cannot_be_made_durable`.
