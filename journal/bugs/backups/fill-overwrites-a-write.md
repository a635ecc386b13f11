# A fill replaced an acknowledged write

**Found by** a model that tested backups and the mirror. A client's put during a fill was replaced by the copy's older value.

**Cause.** The fill went by a listing, and wrote with no condition on the key.

**Fix.** It writes only if the key is absent.

**Cost.** Its writes have no lease, since a write takes one condition.

**Test.** `a_fill_keeps_a_value_that_is_written_meanwhile`.
