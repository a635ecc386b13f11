# Three checks misread a sign that something had ended

**How it showed.** Each could fail on a busy machine. With syncs of 200 ms, `examples/live-video` found 23 of its 24 segments.

**Cause.** The example read the log when ffmpeg had exited, which does not wait for its last writes. Five tests of connections took an interrupted read for a connection that was cut.
And a test took a server's last line for the reason for its exit, although other threads log until the end.

**Fix.** The example first waits for its viewer, an interrupted read is repeated, and the reason is sought in the last line that gives an error. The servers are unchanged.

**Cost.** None.

**Test.** The example, the tests in `crates/s3/tests/http/connections.rs`, and `one_failed_sync_stops_a_server_and_the_others_go_on`.
