# A key's writes left a late server that could refer no reader

**Seen.** On a machine with a load of 170, `a_key_has_one_server_and_a_crowd_is_spread::front` failed once with "the crowd has moved the key's writes". Its stand-in servers give no reports, like those of ef3e5266. No release has the bug.

**Cause.** The crowd was not it: reads at such a server are not timed, and the bound on requests in flight leaves room for the write. But writes were timed there. One that was 10 ms late gave its server a lag, and the next write passed that server by.
The test compares two writes' servers, so a lag at either of them fails it. The documents say that a front goes by the key alone at such servers, and it should: they refer nobody, so other fronts' reads of the value are relayed.

**Fix.** Nothing is timed at a server whose last answer had no report. Its health checks still find a frozen one.

**Cost.** While a server of ef3e5266 is merely slow, it keeps its keys, as with that release's fronts.

**Test.** `a_key_stays_at_a_late_server_that_gives_no_reports`. The test that failed is unchanged. With its process frozen for 20 to 120 ms every 10 to 80, it failed so in 4 runs of 12 before the fix, and in none of 12 after. A stand-in that is silent for 0.5 s could still fail it.
