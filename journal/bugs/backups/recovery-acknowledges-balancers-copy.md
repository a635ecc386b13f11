# After a recovery, a balancer's copy of an undone write was acknowledged

**How it showed.** In review, and then in the state machine. A put or a part that came through a balancer is in the survivor's uncommitted tail, and its bytes are gone, so the recovery undoes it.
The balancer's next copy got 200, and stored nothing. That takes a recovery within the two minutes for which a balancer tries.

**Cause.** A copy is answered with what was remembered of the first. [Repeats with an idempotency key](recovery-acknowledges-dead-append.md) wait for the doubt to be settled, but these did not.

**Fix.** For a value that a recovery applies in doubt, 503 is remembered in place of success.

**Cost.** Such a copy gets 503 even if the write stands. The client's own retry has a new id, and is carried out. No format has changed.

**Test.** `a_balancers_copy_of_a_doubtful_write_takes_effect_only_if_that_is_dropped`.

**Since** such writes [are replayed](recovery-reuses-positions.md), a copy gets 503 only while its write is undecided. Then it gets the new position, or is carried out if the write was dropped.
