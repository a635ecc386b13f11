# HAProxy may make no second attempt while it is being stopped or reloaded

HAProxy still does this, unless its file is printed with `--front`. It then passes encoders' connections to [a front](front.md).

**How it shows.** An encoder's write is arriving when HAProxy is reloaded or stopped gracefully. The encoder hangs up after its last byte, as ffmpeg does, and the server that gets the write fails before it has stored it.
HAProxy may then not send it to another. It was never acknowledged, but an encoder does not look.

**Cause.** HAProxy takes such a hang-up for an abort, unless it [hands the write to itself](bug-haproxy-skips-retry.md) through a second port. A process that is stopping has closed that port.

**What was tried.** To hand the write over all the same [lost it even with no server failing](bug-haproxy-reload-drops-writes.md). With an abstract socket in place of the port, HAProxy 2.6.12 crashed in a reload.
A delay before forwarding made little difference.

**Fix.** `shardwright front` needs no reload when the servers change, and at a stop it goes on repeating writes until its spool is empty.

**Cost.** One more process beside each encoder.

**Tests.** `the_front_repeats_a_write_whose_server_fails_during_a_graceful_stop`, and `haproxy_repeats_a_write_whose_server_fails_during_a_graceful_stop`, which is an expected failure without a front.
