# A wiped voter copied a checkpoint from before it had rejoined

**How it showed.** In the simulator a wiped voter was sent the whole index twice, although its source never failed. No data was at risk, but its recovery took twice as long.

**Cause.** Raft installs only a state whose membership has the voter's new incarnation. The leader offers a snapshot as soon as it has added that, so the source's last checkpoint was nearly always older.
The voter learned this only once it had all the tables. Usually a small second pass then sufficed. But if the source had meanwhile compacted its index, the first copy was of no use, and there was no falling back on it.

**Fix.** With its list of tables, the source names the asker's latest incarnation that the checkpoint knows. If that is a former one, the voter waits for the next checkpoint, as it does for one that the log has left behind.

**Cost.** A wiped voter begins to copy up to 5 s later. It could not have installed anything before then. The reply that lists the tables has a new field.

**Test.** `a_wiped_voter_copies_no_checkpoint_from_before_it_rejoined`.
