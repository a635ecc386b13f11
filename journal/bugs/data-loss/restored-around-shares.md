# A cluster that was restored around its `shares/` deleted the newer shares there

**What holds now.** [Stamps in the batches](../../decisions/history-stamps.md) have replaced the note.

**How it showed.** On three servers, everything but `shares/` was put back from a backup, as happens if that is a disk of its own. The cluster ran, and soon deleted every share that was written since the backup.
When the right directories were put back, those values could not be read.

**Cause.** As [on the drives](old-data-directories-empty-drives.md): to the old state the newer shares were orphans. The label of `shares/` only shows if that is older than the state.
Its number changes only at a start, so it could not show a backup of the same run either.

**Fix.** `shares/` has a note of the history too. A task of its own saves it after packs have been committed, at most once a second, so no write waits for it. After a start the server prunes none of its disks, and releases no quarantined file,
until it has seen a committed state that continues the note. That state need not be current, and may be the one by which a full voter prunes ahead. So pruning needs no majority that it did not need before, unless the server has lost the end of its log.

If a current state lacks the note, `status` reports a problem and nothing is freed, until the right directories are back or an operator removes the note. A history that was given up, by a recovery or by choosing a side, does not count.
A server outside the first set knows only the last epoch, which proves nothing if it began after the note. It then asks the voters.

**What is left.** This only limits the harm of more than F failures. A backup that is newer than the note goes unnoticed, which puts the last second or so of writes at risk, or more if the disk had no room for the note.
A note that is missing, as in a directory that only an earlier release has used, is no evidence. Nor is one that is damaged or has a bad sector, since that strikes one server, and must not stop its pruning for good.
If no share can be read either, the server waits until they can. A voter that is too full to reach its note cannot ask, and believes a peer's later state unless that shows a conflict.

**Cost.** A new note. Two syncs a second while packs are committed, and `settled` waits up to a second for them. A server that passed over shares while in doubt walks its index once more.

**Tests.** `a_cluster_that_is_restored_around_its_shares_frees_none_of_them`, `shares_that_a_backup_lacks_are_freed_once_their_set_is_reopened`,
`shares_that_cannot_be_read_at_the_start_still_show_their_history` and `a_mark_that_cannot_be_read_holds_up_no_pruning`.
