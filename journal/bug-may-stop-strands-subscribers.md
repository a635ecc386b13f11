# `may-stop` allowed stopping the only voter that a subscriber reached

**How it showed.** The servers of a second set had lost their links to two voters of three. All were `up`, and `may-stop` allowed stopping the third voter, which left that set without the log.
One such server is enough, and is a single failure: stopping its voter and one of its peers together then left its set without a majority.

**The cause.** Pings stay within a set, and a subscriber keeps a link to one voter only. So nobody knew that its other links were broken.

**The fix.** If voters are to be stopped, `may-stop` asks every other set's servers whether they reach one that would remain. Any that does not say yes counts as stopped too.

**The cost.** One request to each of those servers, and up to 6 s if one is silent. With `--endpoints` the command does not know where they are, and does not ask.
`status` still does not show a broken link between two sets that is not in use.

**The test.** `the_only_voter_that_a_subscriber_reaches_takes_it_along_when_it_stops`.
