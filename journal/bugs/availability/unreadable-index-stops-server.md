# A bad sector in the index or the Raft log stopped its server at every start

**How it showed.** A table of a voter's index gave an I/O error. The server exited, and did so again at each start, until an operator moved `index/` away. So it did for a file of the Raft log.
A file that failed its checksum, by contrast, made the server rejoin by itself, as [the runbook](../../../docs/runbooks/disks.md#a-disk-is-lost) says.

**Cause.** The store had one kind of error for a read that fails and for a write or a sync that fails. After the latter two nobody knows what is on the disk, so the server must stop.

**Fix.** A failed read of an open file is an error of its own kind, and counts as damage for as long as it lasts. The server looks again twice a second, and rejoins only once a majority has committed that without it.
So if all voters have the fault at once, they wait and change nothing. The old index is set aside, and a table of it that cannot be read is never removed, since nothing says whose it is.

These still stop the server: a file that cannot be opened, as with a wrong owner; an `identity` or another note that cannot be read, since the directory might be another server's; and a new index or log that cannot be read either.
`cluster recover` also refuses such a disk, rather than go on without what it holds.

**Cost.** A voter whose index or log cannot be read for 5 s, while the rest of its disk can, now rejoins although the fault might have passed.

**Tests.** `a_server_whose_index_has_a_bad_sector_rejoins`, `a_server_whose_raft_log_has_a_bad_sector_rejoins`, `voters_that_all_cannot_read_their_indexes_wait_until_they_can` and
`an_index_with_a_bad_sector_in_any_file_can_be_replaced_and_such_a_table_is_kept`.

**Tried against it.** Under writes, one to all of three voters could not read their indexes or their logs, for 1 to 11 s, steadily or on and off, while they ran and as they started. Nothing was lost, and all were up within seconds of the end.
[`cluster recover`](../backups/recovery-passes-over-unreadable-voter.md) did break.
