# A starting voter throws away `cluster go-on`, which reports success

**Found by** a model that tested the core.

**How it showed.** Given straight after the voters were started, the command said that each went on, and exited with 0. They went on waiting.

**Cause.** A voter removes a word that it finds at its start, since that may have come back with a snapshot. It also removed a word that it obeyed, and the command took any removal for consent.

**Fix.** The voter replaces the word with its answer: that it goes on, or that it has no doubt. A word that vanishes is given again. The command prints only answers, waits while a silent voter holds the lock on its directory, and fails if none comes.
We weighed a random number for each run, which the word would have to repeat. That takes a second exchange, and gains nothing once no removal counts as an answer.

At first the command removed the answer. But a server gives a file that it has written its name back, so the next command read an old answer. Now only the voter removes one.

**Cost.** Each voter looks for the file every 2 s. One whose disk is too full for the answer still obeys, and the command then says that it has not answered.

**Test.** `the_command_to_go_on_reaches_voters_that_are_still_starting`.
