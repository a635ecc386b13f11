# A leader whose checkpoint was stuck stopped all writes, and never resigned

**How it showed.** On a file system of 600 MB, the syncs of the leader's index hung. After 41 MB of records no write succeeded, and `status` showed all servers up.

**Cause.** The leader stopped appending at one limit, which is scaled to the disk, and resigned only beyond another, which is not. On small disks, and on any that were short of room, it never reached the second.

**Fix.** It resigns at the limit that stops it, once a checkpoint has been overdue for 10 s. Followers keep that time too, so a second voter with the same fault gives way as soon as it is elected.
Behind that is [the rule for any leader that commits nothing](large-tail-without-detour.md).

**Cost.** If every voter's checkpoints take over 10 s and fall that far behind, the lead changes hands to no purpose.

**Test.** `a_leader_whose_checkpoint_is_stuck_gives_way_on_a_small_disk` and `a_leader_resigns_wherever_its_own_checkpoint_stops_its_log`.

**Tried against it.** A leader whose index's syncs, or all of its calls, hung under large records, beside a second faulty voter of five. Writes paused for under a second.
