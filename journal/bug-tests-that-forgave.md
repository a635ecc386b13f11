# Tests that had been loosened, could not fail, or never ran

**Found by** a model that audited the tests' history. Most had been changed after they failed, where the product or the test's set-up should have been.

| test | what it forgave | now |
|---|---|---|
| `a_new_leader_inherits_a_long_uncommitted_tail` | It demanded 100 inherited writes of 5,000, and accepted unknown answers and a leader that had resigned. | It is the original test again: all 5,000 on twelve disks, and no answer before the kill. Two internal settings, `uncommitted_bytes` and `resign_after_ms`, lift the limits that made the tail depend on the machine's speed. The suite runs it alone. |
| `an_urgent_task_passes_a_long_queue` | It had been replaced by a test of the watchdog. | Both exist. A round in which another thread has stood in is played again. |
| `a_cluster_grows_from_3_to_5_to_9_under_load_while_servers_are_killed` | The old leader came back before the move. | It misses both moves again. |
| `the_leaders_log_stays_bounded_while_a_majority_cannot_write` | An empty log passed if the leader had gone. | The round is repeated, five times at most, until the log has its evidence. The bound holds in each. |
| `each_server_is_upgraded_one_goes_back_and_the_level_rises_with_no_failed_request` | Its load had lost its deletes and its largest value, and one binary played both releases. | Both are back, and the suite builds the last release from the history. |
| `a_followers_read_takes_one_round_when_idle_and_waits_for_no_round_of_writes` | With the flaw `ReadWithWrites` planted, it still passed. | It also bounds reads at the leader, and catches that flaw. Over 24 seeds, for the three intervals, they took at most 5.1, 11.1 and 18.2 ms, and with the flaw at least 6.1, 14.3 and 26.2. |
| `a_source_releases_its_tables_when_the_receiver_dies` | A power cut could waste more of a snapshot. | It also demands that no finished table is sent again, unless the source has replaced it. |
| `confirming_reads_with_old_answers_is_caught` | Only a script found that stale read, and not the check of random runs' histories. | The schedule `DeposedLeader` finds it in its first seed. It is not in the usual mix. |
| two expected failures | One took any error for its bug, and the other took a crash for a pass. | They match the servers' states, and the exit status. |
| the checker's `survives` | One GET and one PUT in 20 s, through any server. | Each sound server must serve both, and take a write and a read while F are down. Shedding and silence do not count. |
| three tests with planted flaws | The suite chose such tests by name, and missed them. | It runs every test that exists only with the feature. |
| the black-box checker | The suite ran only its unit tests. | The step `promises` is its quick run. |

**One change was right.** `an_early_fetch_of_a_replaced_value_gives_up_its_memory_before_the_right_one_is_fetched` went from three servers to five. On three, holding up the reader's link makes the write wait 1.1 s for an election.
The reader has been cut off by then, and rightly refuses, so it never fetches early.

**Left as they were.** The tests under attack still sync in memory, and the requests that the checker's video generator gives up are counted but not judged.

**Cost.** The suite builds two more programs, and takes about five minutes longer.
