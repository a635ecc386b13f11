# One slow or hung disk kept all returning servers `recovering`, and stopped pruning

**Fixed.**

## How it showed

Twelve of 25 servers came back, and one's disk hung. The other eleven stayed `recovering` with nothing to repair, and the disks held 14 times the data. They were up a second after that server was killed.

## The cause

A server repairs only to the level that becomes a cover once every server that pings has done the same. If one did not, no floor fell.

## The fix

- A server that knows of a fault of its own, such as a hung disk, counts as absent for repair, and gets no part of compaction, merging or a drain.
- For any other reason, the rule goes by progress (`core/src/prune/patience.rs`). A server that has done its part, and whose packs stay short, repairs one level further, then two, then four. It waits 4 s before
  each step, and a quarter of the time that its own part took. At worst it reaches the floor, which depends on nobody.
- Outside the first set, every server now fences dead gateways, each a second later than the one before it. That used to be left to the first server that pinged.

## The cost

If servers that return together finish far apart, the early ones fetch layers that are pruned later. A server that is short of room does not.

## The tests

`servers_are_repaired_and_pruned_beside_one_whose_disk_hangs`, `a_server_is_repaired_beside_one_that_hardly_repairs`,
`a_dead_gateway_is_fenced_though_the_first_server_of_its_set_reaches_no_voter`, and `the_level_rises_only_while_the_same_packs_wait_and_later_after_a_long_repair`.

## What was tried against it

Hanging calls in the leader's `archive/`, `shares/` and `raft/`, and hanging writes in its `index/`, held up no request and no expiry.
[Hanging reads of its index](leader-cannot-read-its-index.md) stopped expiry.
