# After lost packets, ffmpeg's earlier write undid its later one

**Found by** a model, as a tester, and over HTTPS by another that reviewed the design.

**How it showed.** Twenty ffmpegs converted a film, 40 ms from their server or front, and the network dropped everything for 2.5 s. All exited with 0. Up to eight playlists lacked their last segments for good, and deletes passed their puts.

**Cause.** Writes were ordered by the arrival of their heads. ffmpeg waits only for a handshake, and leaves the request to its kernel, which may send it again after the next connection's.
A front had a second fault. It removed `Connection: close` before it placed a write, and so never knew ffmpeg's writes for what they are.

**Fix.** `encoder/opening.rs` refuses a write of ffmpeg's with 409 if one of its key that was [opened later](../../decisions/order-of-opening.md) has arrived first. That replaces the rule by which a delete waited for a put of unknown age.

**Cost.** One `getsockopt` for each plain connection, and a note of about 50 bytes on each of up to 131,072 keys. The superseded version is not stored, and counts as a failed write.

**Tests.** `a_write_whose_head_is_held_up_undoes_no_later_one`, `a_write_whose_handshake_is_held_up_undoes_no_later_one` and `a_write_that_is_held_up_under_tls_undoes_no_later_one`, each at a server and at a front.
[Some cases are left](lost-packets-hide-a-writes-place.md).
