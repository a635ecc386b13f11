# A leader that vanished at once doubled the wait after a restart

**How it showed.** In timed runs of the model. A sound voter restarted while a faulty one pinged and never answered, so the inquiries waited for 10 s. Just before that ended, a second faulty voter won an election and vanished. The first write came after up to 21.6 s, where 20 are promised.

**Cause.** A leader starts an inquiry's deadline again, and so the whole 10 s began again.

**Fix.** Only the first 5 s, on which safety rests, must be without interruption. The further 5 s for a voter that pings are counted in all. The same schedules now take 16.6 s at most.

**Cost.** After an interruption, a voter that pings may be overruled 5 s after the last leader, though never before it has had 10 s in all.

**Test.** `a_voter_that_wins_just_before_a_deadline_and_vanishes_does_not_double_the_wait`.
