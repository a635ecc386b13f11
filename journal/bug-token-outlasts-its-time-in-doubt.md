# A token can outlast its time while no majority of clocks agrees

**This is open.**

**How it shows.** Two servers of three are restarted while the third is dead, and one of the two has a wrong clock. A token for 1 s then goes on working.

- If that clock is fast, a token that is issued meanwhile lasts longer by the clock's error, up to 15 minutes. A larger error [has no effect](bug-fast-clock-lengthens-token.md).
- If it is slow, every token lasts longer by its error, but only until a majority of clocks agrees again.

**Cause.** The two servers cannot tell which clock is right. So [a token begins by the later and ends by the earlier](bug-wrong-clock-ends-tokens.md), and never ends early.

**Why it stays.** A fast clock beside a right one looks just like a right one beside a slow one. Any rule that ends a token in time in one case ends it early in the other, and an encoder then loses its stream.
The client's clock could break the tie when a token is issued, but a signature may be 15 minutes off, and a token's own requests bear no time. To refuse tokens while in doubt would stop encoders although a majority runs.

**Cost.** None, since nothing has changed.

**Test.** `a_token_ends_in_time_while_no_majority_of_clocks_agrees`, an expected failure.
