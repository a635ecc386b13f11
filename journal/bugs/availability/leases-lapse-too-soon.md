# An overwrite cut a download that was slow, or that met a rolling restart

**Found by** a model that tested shares.

**How it showed.** A download at 350 kbit/s ended early once its key was overwritten. So did a faster one, when the other servers were restarted in turn.

**Cause.** A lease was renewed only if the connection had taken bytes within a minute, but it takes up to 4 MiB at once. And a server that had started, or woken from a pause, dropped dead packs before the next renewal came.

**Fix.** A download also gets the time to read what its connection may hold, at 1 KiB a second. The socket has its own limit for stalls. After a start or a pause, a server keeps every dead pack for a lease's term.

**Cost.** Space comes back up to 6 s later after a start, unless the server is short of room.

**Test.** The scenarios `a_download_outlives_its_value_while_its_client_reads_what_it_was_handed` and `a_download_outlives_its_value_while_the_other_servers_restart_and_pause_in_turn`.

## A pause of the download's own server

**Found by** a model that reviewed the fix above, which had added a condition to the promise: that server must not stand still for over 4 s.

**Cause.** No message ends a lease. So a holder could not tell a download that had ended from one whose server was paused or cut off. And the first lease was sent only after 200 ms.

**Fix.** When a renewal is overdue, the server that took the lease sends an echo to the one that asked (`node/src/lessees.rs`). While that gets no answer, it renews the lease itself.
It stops when the other answers, when its port refuses connections, when its set has been removed, or after two minutes, which is twice what the promise allows a download to stand still. A download of over one pack asks for its lease before its first byte.
A server's own pause no longer counts as its client's stall. No message is new, so this works at every level. A message that ends a lease would have had to wait for one.

**Cost.** One echo from each server of the set after a long download, and one round of leases for each download of over 4 MiB. If a machine dies during downloads, their deleted values stay for two minutes, and the set is not `settled` meanwhile.

**Tests.** The scenarios `a_download_outlives_its_value_while_its_own_server_is_paused` and `a_server_that_stays_silent_keeps_no_deleted_value_for_good`.
