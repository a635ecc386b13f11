# A resumed leader put other entries in the places of committed ones

**How it showed.** In the simulator, a leader committed a delete, and was taken back to just before it with its memory. It was given another delete before it had heard from anybody. It then recovered as after a restart, and applied
the second delete at the position at which the others had the first. Nothing halted.

**Cause.** Raft takes two entries with the same term and index for the same, and so does the hash of a history. An old disk never breaks that, since a restarted voter does not lead in its old term. A resumed one does, until it notices.
The [rules for resumed servers](resumed-server-trusted.md) kept its messages from the others, but not its entries from its own log. Their tests used a restarted copy for the later self, which leads in no old term.

**Fix.** At first, a leader that lost the lead removed the entries of its own term that it had not committed. That left [other cases](resumed-leader-killed-at-once.md), and their fix has replaced it: a leader appends nothing until a majority has confirmed that it still leads.

**Cost.** That of the other fix.

**Test.** `a_resumed_leader_that_hears_nobody_contradicts_nothing`, `a_resumed_leader_that_hears_its_successor_first_contradicts_nothing` and
`a_resumed_leader_that_is_told_so_contradicts_nothing`.
