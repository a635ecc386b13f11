# What destroys stored bytes, and on what evidence

Several losses had one cause: bytes were destroyed because of a name, or of an index in memory. This lists each place where a server deletes, truncates, recycles or overwrites what it has stored.
Add to it when you add such a place. A name, a timer or an index alone is not evidence that another copy exists.

## Shares

Dropping a layer changes only the index. Its bytes go when its segment does.

| what | where | evidence |
|---|---|---|
| Layers above a floor are dropped | `core/src/prune/planner` | A committed state, in which the watermarks show a cover. |
| A dead or unclaimed pack's share is dropped | the same | A committed state in which the pack is absent and its batch decided. The grace period only delays this. Both need a state that continues the history that wrote to [`shares/`](../bugs/data-loss/restored-around-shares.md), and to [the drive](../bugs/data-loss/old-data-directories-empty-drives.md) if the share is on one. |
| A copy on another disk is dropped | `node/src/holder/copies.rs` | The copy that stays is the server's own, lies [on its own disk](../bugs/data-loss/bind-mount-between-drives.md) and [not beneath a mount point](../bugs/data-loss/retired-into-mount-point.md), and has just been read from its device. It [was the index](../bugs/data-loss/rotten-drive-displaces-repair.md). |
| A quarantined copy is released | `store/src/shares/quarantine.rs` | The same layers have just been written or read, and not in a file of the same name or [from elsewhere](../bugs/data-loss/own-file-dropped-for-copy.md). It [was the index](../bugs/data-loss/copied-files-deleted.md). |
| Layers are moved out of a segment | `shares/reclaim.rs` | They were verified, and their copies have been synced under a name that leads to them. |
| A damaged segment is unpinned | `shares/recheck.rs` | All of it was read, its intact layers are held, the server lacks nothing, and nobody may be copying it there. |
| A dead segment is removed | `shares/reclaim.rs` | Each of its layers went by a rule above, and the file has the length or the stamp with which it was listed. It [was the name](../bugs/data-loss/restored-file-deleted.md). |
| A spare is overwritten or removed | `shares/files.rs` | The same, checked again. To be overwritten it must be the store's own, and have no other link. |
| A miscoded layer is dropped | `shares/correct.rs` | Its replacement has just been synced, and was coded here from a pack that matched its checksum. The wrong bytes stay in use until then. |
| An open segment is truncated | `shares/writer.rs` | It is cut through the writer's descriptor, after the last batch that was synced. |
| A footer is added at a start | `shares/recover.rs` | The scan reached the end, the file is unchanged and was not copied there, and [no other store has the directory](../bugs/data-loss/one-directory-two-stores.md). |
| A drive is called `retired` | `node/src/holder/migrate.rs` | It is [no old copy](../bugs/data-loss/old-copy-of-drive-retired.md), every file on it has been read, and every share moved by the rule for copies. It [was the index](../bugs/data-loss/retired-with-unread-files.md). |
| `drive remove` lets a drive go | `cli/src/server/drives.rs` | It is retired or does not work, or it has no segment [once its server has closed it](../bugs/data-loss/removed-drive-took-shares.md). |
| Hints, markers and test files are removed or cut | `shares/hints.rs`, `scrub.rs`, `recover.rs`, `health.rs`, `store/src/drive.rs` | None is needed: they are never the only record. The count of appends is renamed only upwards. |
| The label of `shares/` is renamed | `node/src/holder/label.rs` | It is the newest by a current state. Its new name is durable before the state [outdates the old one](../bugs/data-loss/used-mount-points.md). |

## The Raft log, the index and the notes

| what | where | evidence |
|---|---|---|
| Any file is closed | `store/src/os_disk` | Its name leads to it, or it has another name, or its bytes have been copied out. A file that somebody removed while nothing wrote to it stays removed. It [was none](../bugs/data-loss/writes-into-nameless-file.md). |
| A file that has no name is closed on a full disk | `os_disk/open_files.rs` | All of it is in memory, which [lasts just as long](../bugs/data-loss/no-room-to-rescue.md). |
| The process ends, and so closes every file | `cli/src/server/data_dir.rs` | Each name has just been checked, unless its disk hangs, and no file waits to be saved. It [was a timer](../bugs/data-loss/ended-with-unsaved-file.md). |
| A displaced segment is renamed | `shares/copies.rs` | Its new name has just been found to be free. |
| A copy that could not be finished is removed | `os_disk/rescue.rs` | This call created it, and the original is still open. |
| A file that has taken an open one's name is replaced | `os_disk/rescue.rs` | It is an earlier state of a file that this process named. It [was any that looked earlier](../bugs/data-loss/slow-restore-undone.md). |
| Log segments are removed | `raft_log/mod.rs`, `recover.rs` | A synced commit says that they are dead, after a durable checkpoint or snapshot. At a start, the whole log has been verified first. |
| Entries are overwritten or dropped | `consensus/src/voter/driver/persistence.rs`, `voter/storage.rs` | Raft's rule: a later leader's log, or a durable checkpoint or snapshot, has other entries there or covers them. |
| A write to the log that did not fit is cut off | `raft_log/segment.rs` | It is cut through the writer's descriptor, and was never acknowledged. |
| The log's torn end is zeroed | `raft_log/segment.rs` | No sound frame follows it, and the file is as long as its last commit says. |
| A whole log is replaced | `node/src/startup/directory.rs` | A record that a majority committed without this server has given it a new incarnation, and the log was unusable once more after that; or an operator has asked. That of an earlier generation is renamed instead. |
| Archive files are removed | `archive.rs` | Their entries are in a checkpoint or in the log. A voter that needed them copies a snapshot. |
| Tables are removed | `index/shared.rs`, `files.rs` | A synced manifest does not list them, the manifest on the disk has just been read and is that one, and the table's header names this server. |
| The tables of a replaced index are removed | `consensus/src/voter/apply/mod.rs`, `snapshot/mod.rs` | A durable checkpoint has the new incarnation as a voter; or a snapshot needs their room while the other voters are a majority. Each header has just been read, and [a table that cannot be](../bugs/availability/unreadable-index-stops-server.md) stays. |
| Unfinished tables and copies for a snapshot are removed | `index/builder.rs`, `transfer.rs` | No manifest has ever listed them, and their headers name this server. |
| A copied table's receipt is cut | `index/transfer.rs` | The table ends before it, and its header has just been read. |
| A manifest or a note is replaced | `note.rs`, `index/manifest.rs` | Its successor is synced. The old manifest has just been read; that of a replaced index is renamed. |
| `identity`, `followed`, `addresses` or `raft-births` is removed | `node/src/startup`, `raft_log/births.rs` | What it describes is being replaced: by a committed rejoin, or by an operator's recovery. |
| `cluster up` removes directories | `cli/src/server/cluster/up.rs` | They are of a creation that did not finish, and [no server has run on them](../bugs/data-loss/cluster-up-deleted-used-directories.md). |
| The ballast is shortened | `ballast.rs` | None is needed: nothing reads it. |
