# A Raft log that was copied back into its own files was not recognised

**How it showed.** `cp -a backup/raft data/` on a stopped voter, with the other holder of the last write late to start. A read gave the old value, and the history forked.

**Cause.** `cp` writes into files that exist, so [their times of creation](copied-log-overrules-late-voters.md) stayed. The note gave a copy away only if it was overwritten too.

**Fix.** The note also has the number of the log's durable commits. A log that has fewer is a copy.

**Cost.** A few bytes at the end of the note, which earlier notes lack and earlier releases ignore. The note lags by up to 2 s, so such a copy goes unnoticed if all that it lacks was written in the voter's last 2 s.

**Test.** `a_raft_log_that_was_copied_into_its_own_files_waits_for_the_holder`.

**Tried against it.** The copy and its peer were restarted eight times while they waited, so that the log's commits might catch up with the note. A log that waits is not written, so it was recognised every time.
