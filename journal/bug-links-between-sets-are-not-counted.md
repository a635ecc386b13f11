# Broken links between sets are not counted as failures

**Open.** No data is at risk.

**How it shows.** `status` does not show a broken link between two sets that is not in use, and a voter that is cut off from a whole other set passes `health` while its reads of that set's values fail.
`may-stop` [asks the other sets' servers itself](bug-may-stop-strands-subscribers.md), but only if it has `cluster.json`. With `--endpoints` it can say yes to stopping the only voter that they reach.

**The cause.** Pings stay within a set, and connections between sets are opened on demand.

**The fix to try.** Have each subscriber probe the voters in turn, and report those that it cannot reach with its set's status. That has not been attempted yet.

**The test.** `may_stop_sees_a_subscribers_only_voter_when_it_is_given_endpoints` is expected to fail.
