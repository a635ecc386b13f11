# Tests that outlived what they assumed

**How it showed.** The first two failed in one full run of `ddca9a68`. To find others, we ran all tests in real time again and again, in random order, beside builds that kept the load average between 100 and 190 on 32 cores.

| test | what it assumed | now |
|---|---|---|
| `a_new_leader_inherits_a_long_uncommitted_tail` | 5,000 writes fit into a leader's uncommitted tail. That has since been [limited](../availability/large-tail-slows-failover.md) to 512 KiB, of which they take 410 KB at best. Copies of writes that are proposed again filled the rest: one run stopped at 4,634. | The tail grows until it has all the writes, or its leader has gone. Every write in it must be inherited. It must have 100, and the test runs among the last. The exact 5,000 are now in the simulator, where speed cannot matter: `a_new_leader_commits_every_one_of_5000_writes_that_it_inherits`. |
| a test of urgent tasks, since replaced | Loops of one thread have one thread awake. The spare one starts awake too. | It waits until that one sleeps. |
| `the_scrub_finds_a_single_flipped_bit` | The middle of the file is live. After a slow server, it is the start of a dead layer. | It flips a bit of layer 0. |
| `a_killed_voter_is_recovering_until_it_has_caught_up_though_the_leader_dies_halfway` | A voter that has applied a tenth of what it missed can still be stopped halfway. Its leader counted it as keeping up 0.3 s after its start, so the stall came too late. | Before the voter returns, the shim is set to hold the first sync that has a key of the second half. |

**Wrong guesses.** The tail's first fix waited for the leader's message that it resigns. But starved leaders also lose their followers, and say nothing. Gateways then give up on their writes, so the test no longer forbids every answer without a majority, only a definite one.

**Cost.** The servers are unchanged. On a slow machine the tail is shorter: 547 and 1,219 writes, with three copies of the test on 16 of those busy cores. One of those three runs lost its leader before any write, and failed; so did one in a starved full run. We infer that opening 5,000 connections took too long, so the first 100 writes now go ahead of the rest. Later failures with no writes had another cause: writes had begun to carry their author, and the test no longer recognised them.

**A second reader judges the tail's test weaker,** since it demands 100 writes where it demanded 5,000, and accepts answers that leave a write's fate open. Its last two runs had tails of 4,840 and 4,862.
It has since been [made as strict as it was](../wrong-answers/tests-that-forgave.md).
