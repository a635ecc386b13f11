# HAProxy drops a read whose server freezes and then dies

**This is open.**

**How it shows.** A GET of a playlist through HAProxy got no answer, and its connection was closed. That happened in one full run of the suite, and in none of 48 more runs of the test.

**Cause.** The printed file ends the reads of segments and playlists at a server that fails its check, so that HAProxy sends them to another. If a frozen server is killed while a check waits there too, both are reset together, and HAProxy then closes the client's side as well.
With three stand-in servers, one killed about a second after it froze, 1 to 5 of 12 reads were dropped in each of six runs. None was without `shutdown-sessions`, or when the kill came after the check had timed out.

| tried | result |
|---|---|
| No `shutdown-sessions` for viewers | Nothing is dropped, but reads wait at a frozen server for up to 310 s, as before. A player suffers more from that. |
| No `abortonclose`, no spares, no reuse, more retries, `all-retryable-errors`, `http-server-close`, `independent-streams`, a check of its own | Reads are still dropped. |

**A fix** could pass these reads through HAProxy twice, as encoders' writes are, or delay the shutdown by a moment. Neither has been built.

**Test.** `ffmpeg_loses_no_segment_and_lists_none_early_although_the_leader_dies` takes this one symptom as an expected failure, behind HAProxy only, and then reads once more.
