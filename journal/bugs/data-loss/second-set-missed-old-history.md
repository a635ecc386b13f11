# A second set deleted the newer shares if the old history had overtaken its notes

**How it showed.** Every data directory was restored from a backup, but the shares were not. The voters ran alone for a while, and had an election. When the second set was started, it deleted the shares that were written since the backup.

**Cause.** [Its notes](old-data-directories-empty-drives.md) were compared with the state that it follows, which has only the last epoch. That had begun after the note, so it showed no conflict, and that was taken for agreement.

**Fix.** A state now clears a note only if it proves that the note is continued, or has been given up. Otherwise the server asks the voters, as a mirror does about its mark.
Since that can be asked at any time, a drive that returns is judged afresh. So the list of drives that a run had trusted is gone. It lacked a drive that failed just after it was given its first note, which was then wrongly doubted.

**Cost.** One lookup for each disk at a start, if there has been an election since its note. After over 512 elections the voters cannot tell, and the disk is trusted.

**Test.** `a_second_set_frees_nothing_though_the_old_history_has_overtaken_its_stamps`.
