# `may-stop` and `status` did not count broken links

**How it showed.** Two zones of three could not reach each other. `status`, answered in the third, showed no fault, and `may-stop` allowed that zone to be stopped, which stopped the cluster.
A subscriber that could reach no voter was `up` too, as long as nothing was written.

**The cause.** Only the links of the server that answered were counted, although every ping says whom its sender cannot hear.

**The fix.** The servers that are `up` are now the largest group in which all reach each other (`core/src/policy/faults.rs`), and every figure follows from those states.
`may-stop` looks for that group again among the servers that would be left. A subscriber reports itself as faulty when it has known of no leader for 3 s, while its peers do.

**The cost.** A server pings all its peers as soon as it loses or regains one. The search stops after 2,000 steps, and may then count too many failures, never too few.

**The tests.** `a_broken_link_counts_as_one_failure_and_either_end_may_be_stopped`, `a_subscriber_that_reaches_no_voter_counts_as_a_failure`, and
`every_pattern_of_broken_links_is_blamed_on_the_fewest_servers`, which compares the search with brute force.
