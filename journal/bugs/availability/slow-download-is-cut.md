# A steady slow download was cut

**Found by** a model that tested shares.

**How it showed.** Clients that read at up to 128 kbit/s got 2 or 3 MB of 63.

**Cause.** A socket that was not writable for 30 s counted as stalled. Linux calls one writable only when a third of its buffer is free, and that grows to 4 MiB.

**Fix.** While a socket is not writable, the server tries a send every 3 s, which succeeds if the client has taken anything. `TCP_NOTSENT_LOWAT` would also have changed the buffering of fast downloads.

**Cost.** One system call every 3 s for each stalled client.

**Test.** `a_client_that_reads_far_less_than_its_socket_holds_keeps_its_place`.
