# A download hung, and was cut short, if its key was overwritten or deleted

**How it showed.** With no faults, a download of 48 MiB got half of its bytes, hung for 8 s, and lost its connection. S3 finishes such a download. An object that
was replaced more often than it took to download could never be read.

**Cause.** Holders dropped a dead pack after one second, whoever was reading. The download then retried until its timeout, although its own lookups showed that the value had died.

**Fix.** A download that lasts for over 200 ms leases the packs that it has yet to send. Its server asks every holder for all its downloads' leases at once, and renews them every 2 s
while their clients read. A holder keeps a dead pack while it is leased, up to 16 GiB of packs, and not if it is short of room. An object's parts are looked up
before the first byte, since their rows die with it. A download whose value has died, and whose shares are gone, fails after three tries.

Leases are not in the Raft log, since that would make reads write. So one can be lost, as when its holder restarts. The download then decodes from the others, or is cut short as before.

**Cost.** One new message. Deleted bytes stay for up to 6 s after their last download, or 66 s if it has stalled, and the set is not `settled` meanwhile. The first byte of an
object with thousands of parts waits for up to 16 lookups.

**Tests.** `a_download_is_finished_through_any_set_after_its_object_has_died` and `a_download_whose_bytes_were_evicted_fetches_them_again_unless_they_have_died`.
