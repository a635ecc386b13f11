# After a restore, `sequencer` went back

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** A key had the sequencer 0x132 in the lost cluster, and 0x9 at its next write in the restored one. A receiver that followed the manual passed over that event.

**Cause.** A sequencer is a position, and a restored cluster went on from its head's, although the lost one had gone further.

**Fix.** From level 14, a restore into a cluster with no writes of its own skips to the time in microseconds, which no history can have reached. So does `--only` in a new cluster. [The decision](../../decisions/staged-restores.md#positions) has the other ways. At first a cluster whose empty buckets had taken an append's position did not skip, as a tester found. [One case is left](restore-after-a-restore-and-a-recovery.md).

**Cost.** One new record, and positions of 16 digits. A cluster that takes writes before it is restored has given out low positions by then, and keeps them.

**Tests.** `a_keys_sequencer_rises_through_every_restore`, and `from_level_14_a_restore_that_has_begun_may_skip_past_its_head`.
