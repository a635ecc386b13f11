# HAProxy drops a read whose server freezes and then dies

**How it shows.** A GET of a playlist through HAProxy got no answer, and its connection was closed. That happened in one full run of the suite, and in none of 48 more runs of the test.

**Cause.** The printed file ends the reads of segments and playlists at a server that fails its check, so that HAProxy sends them to another. If a frozen server is killed while a check waits there too, both are reset together, and HAProxy then closes the client's side as well.
With three stand-in servers, one killed about a second after it froze, 1 to 5 of 12 reads were dropped in each of six runs. None was without `shutdown-sessions`, or when the kill came after the check had timed out.

| tried | result |
|---|---|
| No `shutdown-sessions` for viewers | Nothing is dropped, but reads wait at a frozen server for up to 310 s, as before. A player suffers more from that. |
| No `abortonclose`, no spares, no reuse, more retries, `all-retryable-errors`, `http-server-close`, `independent-streams`, a check of its own | Reads are still dropped. |

**That cause was a wrong guess.** Resetting a check and the waiting requests together, in any order, dropped none in 16 rounds. A request is dropped if it is still *connecting* when its server is marked down. With the frozen server's queue of connections full, 4 to 7 of 60 reads were dropped in each of five rounds.

**Fix.** These reads pass through HAProxy twice, and the first pass repeats one that gets no answer. None of those 300 is dropped then. It uses HTTP/1, since HTTP/2 would not pass on a viewer's hang-up. A process that is stopping makes only one pass.
A GET of 100 kB now takes 9 ms of HAProxy's processor, where it took 4, with buffers of 16 MiB on a busy machine.

**Test.** `haproxy_repeats_the_reads_that_are_connecting_when_a_frozen_server_dies`. The test with ffmpeg no longer excuses a dropped read.

**A second look.** Forty viewers on kept connections made 6,782 GETs, HEADs and reads of ranges from five real servers. One was frozen and woken, and two were frozen and killed. All answers were right, and the slowest took 1.4 s.
