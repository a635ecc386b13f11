# A lost version that was locked kept servers recovering, although a backup had it

**How it showed.** Two of three servers lost their shares of a version in compliance mode. Even after a restore they stayed `recovering`, `status` kept its `PROBLEM`, and `status --wait-up` did not return.

**Cause.** A loss ends when its values are deleted, and the lock refuses that. A restore added a new version, and left the lost one.

| option | against it |
|---|---|
| Let an admin delete a lost version. | It is a way around locks, since shares that are only hidden count as gone. |
| A new record that gives a version new bytes, as one does for an append | It needs a new level. That record goes by size and ETag, and whoever has prepared a collision of MD5 could swap a locked value. |
| Call a server `up` although it lacks packs that are gone. | `up` tells an operator that another server may fail, and a pack that is gone comes back if a disk is found. |
| **Move each extent to a copy that the client sends.** | One pack for each extent, and one at a time on each server. |

**Fix.** `PUT /shardwright/backup/value/P` takes a bucket and a key too (`node/src/maintenance/mending.rs`). The server cuts the body at the version's extents, checks each against its BLAKE3 hash, and commits the move that compaction would.
So no format changes, and the version keeps its id, date and lock. A restore does that for every lost version that its head has, before it plans. If the server refuses, as one of `da1dde4c` does, it adds a version as before.

An extent from before format 11 has only a CRC, which anybody can forge. Such a value waits in memory until its MD5 has been checked, so it may have 64 MiB at most.

**With no copy anywhere,** the servers stayed `recovering` until the retention ended, so none could be restarted by the runbook. `cluster reopen` now writes off the packs that are gone, if every lost value is in compliance mode (`node/src/holder/written_off.rs`).
That is the third option, but only at an operator's word, and where nothing else can end the loss. It frees nothing and lifts no lock, and repair goes on trying.

**Cost.** From then on only `lost` shows the loss. A server that gets a new disk needs the command again.

**Tests.** `a_restore_mends_a_locked_version_whose_bytes_are_lost`, and `an_old_value_is_moved_from_the_shares_that_give_its_etag` for extents without a hash. Both first send other bytes that have the right CRC.
`servers_come_up_although_a_version_in_compliance_mode_is_lost_for_good` writes one off.

That test once reopened the set before it looked for the loss in `status`, and failed on a busy machine: the loss was known by then, so that first `reopen` rightly wrote it off. It now plays both orders, and where the `reopen` comes first, the loss must show unless a server has logged that it wrote it off.
