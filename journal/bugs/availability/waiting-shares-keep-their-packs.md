# Slow links elsewhere took a sound gateway to three times its memory

**Found by** a model, as a tester, on real servers.

**How it showed.** Nine of 25 servers received only 6 to 11 Mbit/s. A gateway that took 25 MB/s grew from 100 MiB to 1,600, with `memory_bytes` at 512 MiB.

**Cause.** A share is a slice of its pack, or of a buffer with all parity rows. A connection's queue counted only the slice, and kept up to 13 times that.

**Fix.** A frame that joins a queue of over 512 KiB is copied. The same gateway then had 307 MiB.

**Cost.** One copy of each frame for a peer that is that far behind.

**Test.** `the_shares_that_wait_for_a_slow_peer_do_not_keep_their_packs` in `net/src/link/tests.rs`.
