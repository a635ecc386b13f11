# A reload of nginx cuts a persistent encoder off

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): nginx refuses a token's write, and fronts and servers refuse `-http_persistent`. What follows is from before that.

**Found by** a model that tested clients and connectors.

**How it showed.** After one SIGHUP, ffmpeg's DASH muxer exited with 1. Its HLS muxer connects again.

**Cause.** A worker that stops closes its idle connections.

**Fix.** It is open. nginx 1.22 has no setting for that, and cannot pass some connections of a port on as TCP. HAProxy and a front keep the connection.
With `keepalive_min_timeout 60s`, nginx 1.31.1 kept ffmpeg 5.1's connections and lost nothing; without it, 9 objects. Version 1.22 does not start with that line, and a file cannot depend on the version, so ours has it as a comment.

**Cost.** None yet.

**Test.** “a persistent ffmpeg outlasts a graceful stop of nginx” (since removed or renamed), an expected failure.

A model that tested the balancers found that ffmpeg 9's HLS muxer suffers too. With `delete_segments`, four encoders of six exited. With fMP4, the repeated segment was 24 bytes short.
