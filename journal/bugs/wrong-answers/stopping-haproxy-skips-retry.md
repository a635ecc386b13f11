# HAProxy made no second attempt while it was being stopped or reloaded

**How it shows.** An encoder's write is arriving when HAProxy is reloaded or stopped gracefully. The encoder hangs up after its last byte, as ffmpeg does, and the server that gets the write fails before it has stored it.
HAProxy may then not send it to another. It was never acknowledged, but an encoder does not look.

**Cause.** HAProxy takes such a hang-up for an abort, unless it [hands the write to itself](haproxy-skips-retry.md) through a second port. A process that is stopping has closed that port.

**What was tried.** To hand the write over all the same [lost it even with no server failing](haproxy-reload-drops-writes.md). With an abstract socket in place of the port, HAProxy 2.6.12 crashed in a reload.
A delay before forwarding made little difference.

**Fix.** A process that is stopping hands the write to HAProxy's own front. That keeps its port until another front listens there, or HAProxy has ended.
A front that a reload has replaced also takes the new file's servers, from its successor's command line. Before, a connection that outlasted the reload kept to the old ones.

**Cost.** That front reads `/proc`. HAProxy 3.3 cannot start one, and needs `--front`.

**Tests.** “haproxy repeats a write whose server fails during a graceful stop” (since removed or renamed), and “a connection that outlasts a reload of haproxy gets the new files servers” (since removed or renamed).
