# A front that is a little over its capacity serves nothing

**Found by** a model, as a tester.

**How it showed.** At 1.2 times its peak, or after a pause of 4 s, every request timed out, and that went on at half of its peak. Beside that load, 7 of 8 ffmpegs failed to connect, and 223 of 400 segments were lost.

**Cause.** Nothing bounded the work that a front began. Thousands of requests shared the runtime's queue, so all passed their deadlines together, and came again. Their connections filled the kernel's queue, which then turned encoders away too.

**Fix.** New connections wait in a line, and begin no faster than the runtime turns. [The decision](../../decisions/line-at-a-front.md) has the options and their numbers. [A part is still open](crowd-turns-encoders-away.md).

**Cost.** In an overload, clients that keep their connections go before new ones, and among those the newest goes first.

**Test.** `requests_that_were_abandoned_in_a_pause_are_not_begun_and_those_of_encoders_are` and `a_line_that_is_behind_passes_encoders_serves_the_newest_and_drops_the_abandoned`. No test of the suite measures a starved front's throughput.
