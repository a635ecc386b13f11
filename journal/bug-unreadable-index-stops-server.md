# A bad sector in the index stops its server at every start

**Open.** No data is at risk, but the server counts as one of the F failures until an operator acts.

## How it shows

A table of a voter's index gives an I/O error. The server exits, and does so again at each start. A table that fails its checksum, by contrast, makes the server rejoin by itself, as
[the runbook](../docs/operations.md#a-disk-is-lost) says. To get the server back, move `index/` out of its data directory, and start it.

## The cause

The store has one kind of error for a read that fails and for a write or a sync that fails. After the latter two nobody knows what is on the disk, so the server must stop.

## The fix to try

Give failed reads a kind of their own, and treat them like a missing file: look again, rejoin only once the other voters have agreed, and set the old index aside. That has not been attempted yet.

## The test

`a_server_whose_index_has_a_bad_sector_rejoins` is expected to fail.
