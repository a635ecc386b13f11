# A server that followed a history that was given up halts the voters again

**Open.** It costs availability, after a fork, and loses nothing.

**How it shows.** An operator settles [a fork](bug-fork-drops-guest-values.md) by [the runbook](../docs/operations.md#the-history-has-diverged), while a server of another set is away. So that server keeps its note `followed`.
When it returns, all the voters halt again, and name it.

**Cause.** A history is given up by removing files, so the voters have no record of it. They would have to keep one in the replicated state, and tell such a server to forget what it has followed. That has not been tried.

**Meanwhile,** stop that server, remove its `followed`, and remove `diverged` on the voters again.

**Test.** `a_server_that_was_away_when_its_history_was_given_up_does_not_halt_the_voters` is expected to fail.
