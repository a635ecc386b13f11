# An overload of ranges failed writes, and outlasted its readers

**Found by** a model, as a tester, on real servers.

**How it showed.** Viewers asked nine servers with links of 50 Mbit/s for 1.5 times what those carry, in ranges of 64 KiB or in values from old volumes. Of 96 puts 25 and 9 were stored, and half still failed 12 s after the last read.

**Cause.** The limiter's minimum was over a second of such a link, so reads were late. A late tree counted as none, and its extent was fetched whole. Every late read was hedged, at K times its bytes. Replies were sent although their readers had given up.

**Fix.** Reads of old values may have in flight what the link carries in 500 ms. A tree that was not fetched fails the read. A fragment that waits in its holder's queue is not hedged while most holders are slow, and is dropped once its reader has given up. All puts were then stored. [The decision](../../decisions/escaped-work.md) has the figures.

**Cost.** A burst of old reads on a paced link gets `SlowDown` sooner: beyond about 0.75 s of the link, where it was 1.25 s.

**Test.** `an_overload_of_ranges_is_shed_and_gives_way_to_new_segments` in `sim/src/scenarios/floods.rs`.
