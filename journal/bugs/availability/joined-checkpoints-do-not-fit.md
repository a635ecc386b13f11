# A nearly full follower joined two records into a checkpoint that did not fit

**How it showed.** In the simulator, with a reserve of 512 KiB, `DeleteObjects` requests of the largest allowed size got `LogFull` for good, in 5 of 750 seeds. Nothing was lost.

**Cause.** [A record is limited](deletes-outgrow-tiny-reserve.md) so that its checkpoint fits, but a checkpoint was not limited to one such record. The leader waits for its own checkpoints, and only for its followers' logs.
So a follower applied two records in one round, or sealed a second checkpoint while the first waited for compaction, and a flush always took all that was sealed.
Three seeds were traced. In each, 130 kB of rows were flushed at once, as 241 kB of tables or more. Twice that did not fit, and was retried for ever. Once it left 8 kB, too little to compact in.

**Fix.** While room is scarce, a round ends where a checkpoint is due, and up to 32 checkpoints may wait. A flush takes the oldest, and later ones only up to 1/8 of the free space. Compaction runs in between.

Making the applier wait for each flush would have been simpler, but a full follower must go on applying, to serve reads.

**Cost.** More and smaller flushes on a nearly full disk. Beyond 32 waiting checkpoints, entries are joined again.

**Tests.** `checkpoints_that_do_not_fit_together_are_flushed_one_at_a_time`, and `deletes_that_must_be_committed_together_are_refused_unless_the_voters_have_room_for_them` with `SCENARIO_SEEDS=750`, of which all pass.

**A scenario's set-up was wrong too.** `strand` gave a voter room for half a snapshot before it started. In a few seeds, also before this fix, the voter freed enough to install one, and never waited.
It now starts with an eighth of that room, and gets the same as before once it waits.
