# HAProxy made no second attempt for an encoder that hung up at once

**How it showed.** If the encoder closed its connection just after its last byte, as ffmpeg does, and the server then died, HAProxy 2.6 did not send the segment elsewhere. With stand-in servers that fail every first attempt, and
hang-ups within 0.4 ms, that was 539 of 1,500 writes. The test had been loosened to allow it.

**Cause.** HAProxy passes on a hang-up that it reads before it has forwarded the request. When the server's side closes too, it takes the request for aborted by its client.

**Fix.** The printed configuration hands an encoder's write to a second frontend of the same process, by HTTP/2, and that one makes the attempts. A hang-up after a complete request does not cross HTTP/2. All of 3,000 writes were then repeated.
A delay before forwarding, and leaving out `abortonclose`, had made little difference.

**Cost.** An encoder's write passes through HAProxy twice, and takes buffers for both. The second frontend has the same port on a loopback address of its own, which only Linux offers by default.
An abstract socket would be simpler, but with one HAProxy 2.6.12 crashed when it was reloaded with `-sf`.

**Test.** “only reads and encoders writes are sent twice” (since removed or renamed) again demands the second attempt, now for each of 200 such writes.

**A bug that the fix caused.** [An upload that was cut short was stored](../data-loss/haproxy-completes-cut-upload.md).
