# Removed voters on old snapshots serve a second history

**Found by** a model that tried out the limits which the documents admitted. They served for as long as they were watched, or halted the real voters once they met.

**Cause.** The voters told removed servers ever more seldom, and forgot them at a restart. They compared histories even with a removed set.

**Fix.** The voters keep those addresses on disk, tell them at least every 10 s for a week, and never halt for them. A server whose set has handed over also notes that in its [stubs](../../decisions/founding-once.md), which lie outside its data directory.
If it later finds a voter's disk there, it recovers only through a leader, until `cluster go-on` or a recovery. The systemd unit has a second state directory for a stub, since the first is usually the data's disk.

**Cost.** To take a whole cluster back to before a move takes `cluster go-on`.

**What remains.** A majority of whole machines that go back, stubs and all, serves until it is told. No fix is possible: they have the bytes and hear the silence of a cluster of one set after a power cut, which must serve.
The same goes for a container that can write only to its data's volume, unless `SHARDWRIGHT_MACHINE_DIR` names another.

**Test.** `a_removed_voter_on_an_old_snapshot_neither_serves_nor_halts_the_cluster`, whose second half is an expected failure. The simulator has `former_voters_on_disks_from_before_the_move_answer_nothing`.
