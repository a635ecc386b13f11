# Two faulty voters kept a sound majority from electing a leader

**How it showed.** In timed runs of the model, on five servers. One faulty voter won elections and vanished before it committed. Another restarted every few seconds, and never recovered. The three sound ones had no leader for over 20 s in 120 of 450 schedules,
and in some none after 40 s. With one such win, a failover took 12 s.

**Cause.** An inquiry that a leader had interrupted kept its holder out of Raft for up to 11 s, from the first moment of the next failover. That is meant for a sound restarted voter which the others need. But any restarted voter earned it, and each of its runs did so afresh.

**Fix.** An inquiry has that priority only once it has waited for 5 s in all, and time in which another has priority does not count. So the voters always get 5 s of elections first. A leader that lasts for 5 s sets the count back.

**Cost.** A sound voter whose recovery a faulty leader keeps interrupting waits up to 5 s longer. Faulty voters that won every election for 10 s could still make the outage last over 20 s; the turns to stand rotate, so twelve in a row is the most that they can count on.

**Test.** `a_voter_that_wins_and_vanishes_beside_one_in_a_crash_loop_blocks_no_election` and `a_voter_that_never_recovers_does_not_delay_the_next_failover`.
