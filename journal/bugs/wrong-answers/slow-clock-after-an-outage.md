# A clock that is slow by less than an outage makes dates early

**Found by** a model that read the guarantees for admissions. It is open, and is what [an earlier fix](slow-clock-holds-dates-back.md) left.

**How it shows.** Three servers stop. An hour later two of them start, and one's clock is half an hour slow. Values then show dates that are half an hour early, for good.
An overwrite still shows a later date than the value before it, and no condition matches wrongly. But a program that compares the date with the time of its own copy can skip the overwrite.

**Why no rule can end it.** Those two servers have the same disks, clocks and messages as after an outage of half an hour, with the other clock half an hour fast.
The date that is right in one case lies in the future in the other, where `aws s3 sync` would skip changed files. The only other answer is to refuse writes, and one clock would then stop a cluster that has a majority.

| considered, and not built | why |
|---|---|
| Log the time every minute. | It bounds the error by the outage, and not by the time since the last write. That gains nothing in a cluster that is written to, and an idle one would sync on every voter each minute. The case above remains. |
| Carry the last agreed time across a restart by the monotonic clock. | That clock starts again at a boot, which is when a clock is likely to go wrong. |
| Show the later bound once the third server has confirmed it. | A date would change after clients have seen it. |

**A second reading.** A model that had not written the argument attacked it, and it holds. It leaves out two inputs that can differ between the two cases: the date with which a client signs its request, and whether each kernel believes that its clock is set.
Neither may break the tie. A client often shares its machine, or its source of time, with the fast server, and a kernel believes a wrong source too. Either would then put a date in the future, which is the worse error. A token's request has no date at all.
With one of three down and one wrong clock, the case is also beyond the fault bound.

**Test.** `no_date_is_early_beside_a_clock_that_is_slow_by_less_than_an_outage` is expected to fail.
