# New segments were read more slowly than old values

**Found by** a model, as a tester, on real servers.

**How it showed.** 500 readers of old values filled nine links of 100 Mbit/s. Another credential's new segment took 1.3 s to write and 3.5 s to read, and an old value 2.8 s.

**Cause.** An old read counted as if it had begun 250 ms later. But the link queue ranks nothing as older than 250 ms, so once reads took 500 ms, all were equal.

**Fix.** They are a class of their own in the link queues, between live and bulk work, with a guaranteed tenth. A new segment then took 0.21 s to write and 0.16 s to read.

**Cost.** While live work fills a link, old reads get only a tenth of it. At level 12, and at servers of the last release, their fragments do not give way like this.

**Test.** `new_segments_overtake_a_crowd_that_reads_old_values` in `sim/src/scenarios/floods.rs`.
