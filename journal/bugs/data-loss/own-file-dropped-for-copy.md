# A store deleted its own file because of one that was copied to it

**How it showed.** In a test of the store. Files were copied to a stopped server's drive that had the same shares under other names. The server started and deleted its own, so removing the copies again lost the shares.

**Cause.** The rule about [copied files](copied-files-deleted.md) held between disks, and between files of one name. Otherwise a start kept the file with the higher number, whoever had written it.

**Fix.** A second copy is never released for a file that the store may not have written. That file's layers are first written again, and the others then go because of those.

**Cost.** Such a file is copied once. That includes a file of an earlier release that has a layer which another has too.

**Test.** `a_stores_own_file_is_not_removed_for_one_that_was_copied_from_another_disk`.
