# A holder that dripped its tail kept a sound majority from electing

**Found by** an independent reading of [tails in pieces](../../decisions/tails-in-pieces.md). It is fixed, and was in no release. It broke promise 4, and lost nothing.

**How it showed.** The leader of five dies with a record of 1 MB that one follower has. That follower's disk hangs, and its links carry 20 kB/s. In 10 of 10 seeds, the other three took no write for 20 s.

**Cause.** A member of a named quorum waits 7.5 s for a holder whose pieces are coming. But its fellows [took a naming of over 5.8 s for overdue](../data-loss/paused-member-prolongs-naming.md), and stood again.
The candidate thereby lost its bid a second before the last vote stood, and the next naming went the same way.

**Fix.** Both times now come from `canvass::longest_wait`, so a naming is overdue after 8.3 s. That failover takes 8.2 s, or 18.1 s if the three also restart, since their inquiry first gives the holder 10 s.

**Cost.** A member that is often paused can draw a naming out for 2.5 s more. The slowest of the 60 seeds of `f_servers_that_are_mostly_paused_do_not_prolong_a_naming` takes 12.3 s, and took 12.7 before.
Allowing the extra time only at a voter that collects pieces itself would spare that. But a holder may drip to one member and be cut off from another, so it was not built.

These times were taken with [a patch for slow disks](../data-loss/slow-disks-elect-nobody.md#overlapping-the-syncs) applied.

**Tests.** `a_holder_that_drips_its_tail_has_no_veto` and `a_holder_that_drips_its_tail_holds_up_no_restart`.
