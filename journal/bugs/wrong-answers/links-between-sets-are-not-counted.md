# Broken links between sets were not counted as failures

**How it showed.** `status` did not show a broken link between two sets. A voter that was cut off from a whole other set passed `health`, while its reads of that set's values failed.
`may-stop --endpoints` said yes to stopping the only voter that a subscriber reached.

**The cause.** Pings stay within a set, and connections between sets are opened on demand. So nobody knew of a broken link until it was needed.

**The fix.** The servers try those links whenever somebody asks (`node/src/links.rs`). A link is broken if 2 s bring no answer.

- The server that gathers the status passes the check on to one server of each set, and that to its peers. Both ends try each link. One of which neither end reports counts as broken.
- The broken links of the whole cluster are then blamed on the fewest servers, by the search that each set used for its own (`core/src/policy/faults.rs`).
- `may-stop`, `status`, `--wait-up` and `cluster replace` wait for a check. The page and the plain status begin one in the background, and show what two in a row have found.
- `health` has its server try each other set in the same way. It fails only if a peer reaches that set, or a set that is down would take all servers out of the balancers.

We did not add pings between sets: with 1,000 servers every voter would have 975 more connections at all times.

**The cost.** New messages, none of which is sent in a cluster of one set. `may-stop` opens a connection between any two servers, which is closed after ten idle minutes. The others do so only up to 100 servers;
beyond that they try the links to the voters and to one server of each set, and so can miss one that `may-stop` finds. The commands take 2 to 3 s longer while a link is broken, or a server has just died.
`may-stop` now also refuses where each server would still reach some voter, but a set would not keep F+1 sound ones. The metrics count only links within a set.

**The tests.** `may_stop_sees_a_subscribers_only_voter_when_it_is_given_endpoints`, `a_broken_link_between_sets_that_nobody_uses_counts_as_one_failure`, and
`a_server_that_is_cut_off_from_a_whole_set_fails_health_unless_all_are`.

**Tried against it.** 21 questions to `may-stop`, with random links cut between three sets, were checked against a search of all choices. It never said yes wrongly. It once said no where a stop was safe: of two equally short lists of servers to blame, it took one with two of the same set. [That is fixed](blame-fell-on-one-set.md).
