# A failed drive that returned made its server delete the good shares that had replaced its own

**How it showed.** A drive failed and rotted on each of three servers in turn, and each was repaired before the next. When the drives came back, 60 of 96 objects were lost, while `status` said `settled`.

**Cause.** Of two copies of a share, the server kept the one with the higher level, or on the preferred disk, by the index in memory. It read neither. A returning drive has the higher level, because pruning leaves no record,
and at a start all drives ranked alike. A copy that had been forgotten on flash could displace a moved one in the same way. Within one store, a file that was put back was removed because the index had its layers.

**Fix.** A copy is dropped only after the one that stays has been opened by name, read from the device past the page cache, verified and synced. If that one is bad it is quarantined, and the other stays.
A task of its own does this, so no write waits for it, and the server is not `settled` until it is done. Within a store, a second copy waits in quarantine until the held one has been read.

**Cost.** A share that is moved or found twice is read once more. A drive that returns after repair takes as long to give back its space as the shares take to read, one at a time. Each waiting pack takes about 40 bytes of memory.

**Tests.** `a_rotten_drive_that_is_mounted_first_does_not_displace_its_repaired_shares`, `a_rotten_drive_with_more_layers_does_not_displace_its_repaired_shares` and
`a_file_that_is_put_back_is_not_dropped_for_a_copy_that_has_rotted_unnoticed`.
The simulator brings drives back rotten: `dropping_a_share_for_a_copy_that_has_not_been_read_is_caught`.

**Tried against it.** Drives were failed, repaired, rotted and brought back on every server, and the drives with the good copies were then retired, with restarts in between. No good copy was dropped.
