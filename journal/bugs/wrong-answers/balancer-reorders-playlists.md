# Behind a balancer, an older playlist could replace a newer one

**How it showed.** When a playlist's server failed or returned, two versions were on their way through different servers, and the older could land last. If the stream had ended, it stayed.

**Cause.** Only a single server kept an encoder's writes in order.

**Fix.** [A write's id](../data-loss/balancer-repeats-write.md) says when the balancer first sent it. The state machine refuses a playlist, with 409, if it has stored one that the same token sent later through the same balancer.
It does not answer 200 and drop the write, because a balancer whose clock was set back would then lose acknowledged writes. Other keys are left alone, since clients that race for one expect both to succeed.

**Cost.** One row for each playlist in use.

**Test.** `a_late_copy_of_a_write_changes_nothing_even_after_a_restart`. The time alone [proved too little](balancer-refuses-newest-playlist.md).
