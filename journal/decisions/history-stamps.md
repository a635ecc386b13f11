# Stamping the history into the batches of shares

**What holds now.** Every batch of shares carries the point that the committed history had reached, and one small file, the mark, follows that point between batches. A store prunes nothing until the cluster's
history is known to continue its latest stamp. `cluster reopen` gives a stamp up.

## The problem

If most data directories are restored from backups, and `shares/` or the drives are not, the old state takes the newer shares for orphans. Two notes guarded against that, one [for drives](../bugs/data-loss/old-history-compacts-quiet-drives.md) and one
[for `shares/`](../bugs/data-loss/restored-around-shares.md). They lagged by up to 5 s and 1 s, and a disk whose note was missing, damaged or had found no room trusted any state.

## The options

| | cost | what is left |
|---|---|---|
| Save the note before each batch | two more syncs for each write | a missing note |
| A stamp in each batch | about 18 bytes a batch, and no sync | a drive that takes no shares learns nothing, and a segment that is freed takes its stamp along |
| **That, and a mark that is overwritten in place** | also a small write, at most ten times a second, and one sync a second | see below |

The mark was first an empty file with the stamp in its name, which needs no block and no read. But a name that changes ten times a second makes `du` and `rsync` stumble.

A mark that is missing or torn leaves the batches' stamps, and a file that can be read again begins a new doubt. So the rules for an unreadable note are gone, and one task serves flash and drives. A stamp counts how often its store has changed histories, because the
history that an operator keeps may be the shorter one, and the old segments still have the other's stamps.

Servers hear of a commit at different times. So one server that finds its stamp lacking stops the pruning of its whole set.

The notes were removed by hand to give their history up. Stamps cannot be, so that takes a command. `cluster give-up` would have needed a new field that an old Raft entry sets when it is replayed, on some voters
and not on others. `cluster reopen` already leaves its index in the state, and already means "go on with these disks".

## What is left

A batch is written before its record commits, so its stamp is older than its own write. If a backup of the running servers lacks only the writes of the last tenth of a second before a crash, or of the last second before a power cut,
and no later batch has reached any disk, nothing shows it. Those disks then have the very bytes that a crash before the commit leaves, whose shares promise 5 says to free. Only a second sync of every disk before each answer could tell the two apart.

Segments of earlier releases have no stamps. Their notes are read until a mark has replaced them.

## Tests

`the_last_shares_before_a_crash_show_by_themselves_that_a_backup_lacks_them`, `the_note_of_version_10_counts_until_a_mark_has_replaced_it`, and in the simulator
`old_directories_free_no_share_that_was_written_just_before_a_power_cut` and `leaving_shares_unstamped_is_caught`.
