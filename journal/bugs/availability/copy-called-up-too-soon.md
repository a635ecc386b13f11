# A copied voter was called up before a restart would trust it, and waited for empty voters

**How it showed.** A voter's directory was moved with `cp -a`. It caught up, and `status --wait-up` returned. All servers then crashed, one stayed dead, and the other two never served.
Apart from that, two copies and one empty voter, all running, never served either.

**Cause.** The suspicion of a copy ended in memory, and the note that raised it was rewritten on a timer, up to 2 s later. And a copy waited for an answer from every voter, while an empty voter waits for a leader.

**Fix.** A copy is `recovering` until its note has been replaced, which now follows within 0.1 s. If the note cannot be written, it is removed. A copy no longer waits for a voter that has said for 10 s that it has no disk.
That leaves the rule of an ordinary restart, which the model checker covers.

**Cost.** An old copy beside F holders whose disks are over 10 s late to mount now goes on without them. That is F+1 failures, where the wait broke promise 4 with one.

**Tests.** `a_copy_that_says_it_is_up_makes_a_majority_after_a_crash` and `copies_do_not_wait_for_a_voter_that_runs_on_an_empty_disk`.
