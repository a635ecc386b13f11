# A voter whose history had been given up halted the others again

**How it showed.** An operator settled a fork by [the runbook](../../../docs/runbooks/old-disks.md#the-history-has-diverged), while a voter of the other side was away. When it returned, every voter halted again.

**Cause.** The voters [knew a history that had been given up](given-up-history-halts-again.md) only when a server of another set showed it to them. Among themselves they halted for any conflict.

**Fix.** They now go by the era there too. They take no message from such a voter, and it halts alone when their history reaches it. It keeps its files until an operator moves them away.

**Cost.** None. As with any voter that has halted, the others free no shares while they hear it. One that returned before the kept side had elected a leader [still halted that side](given-up-voter-returns-early.md).

**Test.** `a_voter_that_was_away_when_its_history_was_given_up_halts_alone`. A review added a voter with only uncommitted entries, in a term that both sides had used,
after `format --abandon-history` on another: `a_voter_with_only_uncommitted_entries_of_a_history_that_was_given_up_halts_alone`.
