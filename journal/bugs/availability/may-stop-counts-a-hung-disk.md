# `may-stop` counted on a disk whose reads hung, or that was frozen

**Found by** a model that tested shares and status.

**How it showed.** Such a server stayed `up`, and `may-stop` let another be stopped. Most values were then unreadable, or no write went through.

**Cause.** Reads of shares on flash were not timed. The probe of an idle disk synced a clean file, which a frozen file system does at once. And the check for `may-stop` only listed names.

**Fix.** Those reads are timed. The probe first sets the file to its own length, which counts as a write. Before a server vouches for itself, it runs a new probe and reads a share from each disk.

**Cost.** One more update of an inode every 5 s. A frozen drive that nothing writes to is still not noticed, but it can be read, and no write waits for a drive.

**Test.** `may_stop_does_not_count_on_a_disk_whose_reads_hang` and `may_stop_does_not_count_on_an_idle_disk_that_takes_no_changes`, with real servers.
