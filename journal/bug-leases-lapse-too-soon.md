# An overwrite cut a download that was slow, or that met a rolling restart

**Found by** a model that tested shares.

**How it showed.** A download at 350 kbit/s ended early once its key was overwritten. So did a faster one, when the other servers were restarted in turn.

**Cause.** A lease was renewed only if the connection had taken bytes within a minute, but it takes up to 4 MiB at once. And a server that had started, or woken from a pause, dropped dead packs before the next renewal came.

**Fix.** A download also gets the time to read what its connection may hold, at 1 KiB a second. The socket has its own limit for stalls. After a start or a pause, a server keeps every dead pack for a lease's term.

**Cost.** Space comes back up to 6 s later after a start, unless the server is short of room. A pause of the download's own server can still let a lease lapse.

**Test.** The scenarios `a_download_outlives_its_value_while_its_client_reads_what_it_was_handed` and `a_download_outlives_its_value_while_the_other_servers_restart_and_pause_in_turn`.
