# `may-stop` allowed stopping the only voter that a subscriber reached

**How it showed.** The servers of a second set had lost their links to two voters of three. All were `up`, and `may-stop` allowed stopping the third voter, which left that set without the log.
One such server is enough, and is a single failure: stopping its voter and one of its peers together then left its set without a majority.

**The cause.** Pings stay within a set, and a subscriber keeps a link to one voter only. So nobody knew that its other links were broken.

**The fix.** At first `may-stop` asked each server of `cluster.json` whether it reached a voter that would remain. Now [the servers try all links between sets](links-between-sets-are-not-counted.md), and that entry has the cost.

**The test.** `the_only_voter_that_a_subscriber_reaches_takes_it_along_when_it_stops`.
