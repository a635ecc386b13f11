# After a pause, an encoder's older playlist replaced a newer one

**How it showed.** Three versions of a playlist reached a server that was paused for 0.3 s, each on its own connection. An older one was stored last in 39 rounds of 40. A playlist could also overtake its segments.

**Cause.** Writes were numbered when their connections' tasks first ran, and after a pause those run in any order.

**Fix.** A connection is numbered when it is accepted, and again when the kernel reports bytes on it, which happens in the order of their arrival (`s3/src/encoder/arrivals.rs`). A write first waits until the task of each connection with
a lower number has run, and so has shown its request. It looks again whenever an earlier write ends, since another may have been pipelined behind that.

The kernel keeps no order between connections that it has yet to hand over and those that are open, nor for bytes that come behind unread ones. Those count as having come with the bytes in front of them.

**Cost.** Every request takes a shared lock a few times. An encoder's write waits for the tasks that were woken before its own to run once. Neither has been measured.

**Tests.** `an_encoders_writes_keep_their_order_through_a_pause_on_new_and_on_idle_connections`, and `ffmpegs_hls_muxer_loses_nothing_to_a_paused_server_and_its_last_playlist_stays`.
