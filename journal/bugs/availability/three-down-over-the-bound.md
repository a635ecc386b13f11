# With 3 of 25 down, the disk settled at 2.64 times

**Found by** a model that tested shares.

**How it showed.** Shares took 2.36 times the live bytes, the index 0.13, and the archive of the Raft log 0.13.

**Cause.** Each allowance had been chosen alone. Dead bytes could fill the shares to 2.36 times, and an archive as large as the index counted as cheap. Both were lowered only with exactly four down.

**Fix.** Shares may take 2.24 times. Where the bound applies, an archive is cheap only up to a sixteenth of the live bytes.

**Cost.** With one to three of 25 down, compaction tolerates 12%, 7% and 2% of dead bytes, where it tolerated 15%, 13% and 7%, and so copies more. A voter that stays away past the grace period may need a snapshot sooner.

**Test.** `what_a_settled_set_tolerates_adds_up_to_under_the_bound_with_up_to_three_down` adds up the allowances. It takes 6 GB to show the bug on real servers.
