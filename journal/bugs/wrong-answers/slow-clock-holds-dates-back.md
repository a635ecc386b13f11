# A slow clock holds dates back

**Found by** the model that gave [dates two bounds](../../decisions/dates-with-bounds.md), and shown by one that tested them. It is [fixed](#the-fix).

**How it shows.** One server of three is down, another's clock is a day slow, and both running servers have restarted since they heard the third. A key that is overwritten then shows the time of the cluster's last write before that, for good.
If that write was the key's own, its `Last-Modified` does not change. A program that copies *from* the cluster, and compares only sizes and dates, misses the overwrite. Conditions on dates and ETags are right, and so is a sync *to* the cluster.

**Cause.** The two servers cannot tell this from a fast clock on the other one. The later time may then lie in the future, so they show the earlier. Earlier releases showed the later, which was right in this case and years ahead in the other.

| rejected, without being built | why |
|---|---|
| Add a second for each overwrite. | A playlist's date would outrun the time, and an earlier copy would still look newer. |
| Show the time at which the clocks agreed again. | A sync to the cluster would skip a file that changed before that. |
| Refuse writes while the time is in doubt. | One clock would stop a cluster that has a majority. |

**Test.** `an_overwrite_shows_a_later_date_beside_a_slow_clock` was expected to fail, and now passes.

## The fix

"Cannot tell" was a wrong guess. The date stands still only if the slow clock is behind a time that the log knows to have passed, and that proves it wrong. It is then one of the F, so the rest of any F+1 clocks include a right one.

| option | verdict |
|---|---|
| Carry the log's time forward at the pace that a majority confirms. | Not built. Dates would lag by the outage and the idle time before it, and a copy to another store, which has its own dates, would still skip the overwrite. |
| With k clocks proved slow, believe any F+1−k of the others. | Not built. It is the tightest bound, but with twelve clocks at 1970 it would believe the fastest of thirteen. |
| **Believe the slowest of the others.** | Chosen. Dates are exact. It errs only if every other clock that is heard is fast. |

The clocks must have been as they are at one moment. If one is put right just as another goes wrong, their last readings would prove the wrong one right. Expiry still deletes only by what F+1 clocks have shown.

**What no rule can do.** A clock that is slow by less than the time since the last write is not behind the log. Two clocks that differ so are the same whether one is slow or the other fast, and no date may lie in the future. So dates lag by that error.
They advance, and an overwrite shows a later one than the value before it. A copy that goes by the time at which it was itself made can still skip such an overwrite. That is [a known issue](slow-clock-after-an-outage.md).

**Tests.** `a_clock_that_is_behind_the_log_holds_no_date_back` judges dates by the simulator's true time, and `believing_a_clock_because_another_was_slow_before_is_caught` plants the flaw.
