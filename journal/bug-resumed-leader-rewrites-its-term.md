# A resumed leader put other entries in the places of committed ones

**How it showed.** In the simulator, a leader committed a delete, and was taken back to just before it with its memory. It was given another delete before it had heard from anybody. It then recovered as after a restart, and applied
the second delete at the position at which the others had the first. Nothing halted.

**Cause.** Raft takes two entries with the same term and index for the same, and so does the hash of a history. An old disk never breaks that, since a restarted voter does not lead in its old term. A resumed one does, until it notices.
The [rules for resumed servers](bug-resumed-server-trusted.md) kept its messages from the others, but not its entries from its own log. Their tests used a restarted copy for the later self, which leads in no old term.

**Fix.** A leader that loses the lead, for whatever reason, first removes the entries of its own term that it has not committed, in memory and on disk. Nothing rests on its copies, since it alone could have counted them.
A leader that is told to stop, because a peer has heard its later self, does so only after that. [One case is still open](bug-resumed-leader-killed-at-once.md).

**Cost.** A deposed leader is sent its last few entries again. One whose disk hangs does not stop until the disk is back, although it takes no further part in Raft.

**Test.** `a_resumed_leader_that_hears_nobody_takes_back_what_it_has_appended`, `a_resumed_leader_that_hears_its_successor_first_takes_back_what_it_has_appended` and
`a_resumed_leader_that_is_told_so_takes_back_what_it_has_appended_before_it_restarts`.
