# A voter waited for room to copy the others' garbage

**Found by** the simulator, in new seeds of `a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index`.

**How it showed.** A voter had no room for a snapshot. Every key was then deleted, and it still waited. In seed 88 it had 87,684 bytes free, and the others' idle indexes had 145,042.

**Cause.** Their last tombstones were too few to call for a compaction, and no further write came. Compacted thoroughly, a copy of such an index had 333 bytes.

**Fix.** While a voter waits for room for a snapshot, the others compact thoroughly whenever they are idle and have plenty of room, as they do while many servers are down.
The simulator's wrapper of the index had not passed thorough compactions on, so no seed had ever run one. It does now.

**Cost.** Meanwhile, each pause in the writes may cost a rewrite of the top level, if the new rows amount to 1/128 of the index. We did not measure that.

**Test.** Seeds 88 and 1602 of that scenario. They fail if the thorough compactions alone are left out.

**The scenario was at fault too.** Of 1,448 new seeds, four more failed, because the voter was never stranded. In 69, 616 and 1547 it freed so much of its own garbage at its start that the snapshot fitted, and in 422 the log still reached it.
The set-up now compacts the dead voter's index before it measures the disk, and waits for the log to pass. Those seeds are played too. Of 500 further seeds, one still fails in the set-up: in 3491 the snapshot fits at once. [That has since been traced and fixed.](tests-that-forgave.md#the-seeds-that-had-only-changed-course)
