# HAProxy drops a signal that comes just after it has started

**Found by** a test of a graceful stop, which failed once. It was then made to repeat its signal.

**Cause.** Once its worker serves, the master of HAProxy 2.6.12 blocks its signals and runs itself anew. `strace` shows that it then sets SIGUSR1 to be ignored, which discards one that is pending, before it catches and unblocks it.
With a file of seven lines, none of them ours, it did not stop within a second for any of 300 signals that were sent while they were blocked.

**Fix.** The tests wait until the master has run itself anew and unblocked its signals, and then send one.

**Test.** `a_write_that_is_arriving_outlasts_a_graceful_stop`.
