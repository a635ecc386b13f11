# Writes were dated 40 days ahead while other clocks went wrong

**How it showed.** Five servers, of which two had slow clocks. Those were put right, and at the same moment the leader's clock and another went 40 days ahead. Of 600 values, 33 got a `Last-Modified` 40 days ahead, and did not expire.

**Cause.** The two old readings [had lost their vote](old-clock-reading-votes.md) until their next ping. That left one right clock against two wrong ones, and when the time is in doubt a write takes the later bound.

**Fix.** A time on which F+1 clocks have agreed is carried forward for up to 3 s, unless F+1 agree on another. By then every server that runs has pinged.

**Cost.** None.

**Tests.** `the_time_stays_exact_while_two_clocks_are_put_right_and_two_others_go_wrong`, and the black-box checker's drill pass_wrong_clocks_around, which found it.

**Tried against it.** Random histories of three, five and seven clocks, with a ping every 250 ms. With up to F of them wrong or dead, and other ones every 300 ms or more, the time was right and never ahead in 9,000 histories.
It can be wrong for a while if the wrong clocks change faster than the pings, or if F servers are dead beside F wrong clocks. More than F of the readings in hand can then be wrong.
