# Voters in a crash loop ended every election before its canvass did

**How it showed.** In the simulator, the leader of seven was killed while two others restarted three times a second. With `silence_limit_ms` at 1 s and links of up to 50 ms, the four sound voters served nothing for over a minute.
On quick links the same happened if one voter pinged and never answered, and then also with a limit of 2.5 s. With the default of 5 s it took slower links, and the longest outage was 12 s.

**Cause.** Each restart makes the voters enter a new term. One that has voted [puts that off](../../decisions/recovering-before-voting.md) for a fifth of the silence limit, so that the election can finish.
That was ample until elections began to [canvass](briefly-resumed-follower.md), which alone can take 0.6 s.

**Fix.** The time in which a voter awaits a canvass is not counted (`core/src/recovery/restart.rs`). That is at most 0.9 s in a term.

**Cost.** An answer to an inquiry can be that much later. With the shortest limit that makes 1.1 s, of the 2 s for which a voter that pings is waited for. By default it makes 1.9 s of 10.

**Test.** `two_of_seven_in_a_quick_crash_loop_hold_up_no_failover`.
