# Late covers: starved holders, or overloaded ones?

**What holds now.** A write's turn lasts until its cover, of whose time half counts: see [the later decision](permits.md). This entry is about the rule before that, which kept a turn until the cover only while covers had lately taken over 500 ms.

## The problem

Late covers have two causes, which want opposite answers. If a few holders are starved, holding writes back makes nothing quicker. If all disks are too slow, [the quicker half sizes the window](useful-refusals.md#what-still-stands-in-the-way), and the other queues grow without end.
The rule goes by the covers alone. It had no test, and its cost beside starved holders was unknown.

## The options

*Slow disks* is `SERVERS=5 benchmarks/overload --mbit 0 --device 3 --seconds 10 --peak 118`, with five or six runs side by side on four cores of a busy machine. A run is *stuck* if half the peak still had a p99 of seconds, ten seconds after the flood.
*Starved holders* is the simulator's `no_line_forms_for_a_few_holders_that_are_slow_by_turns`, on two seeds.

| a turn ends | slow disks: stored, % | stuck | starved holders: stored of 2,400 | p99, s |
|---|---|---|---|---|
| at the majority | 63 to 97 | 3 of 4 | 2,348; 2,245 | 1.2; 1.2 |
| at the cover | 95 | 0 of 1 | 2,084; 1,441 | 3.6; 3.7 |
| **at the cover while covers are late** | 86 to 96; two under 90 | 1 of 22, at 1.8 s | 1,924; 1,977 | 3.6; 3.8 |
| at the cover, but half of its time counts, or the majority's if that is more | 90 to 98 | 2 of 15 | 2,351; 2,232 | 1.4; 1.3 |
| the same with two thirds | 85 to 98 | 1 of 7 | 2,378; 2,215 | 4.5; 3.0 |
| the same with the mean of both times | 64 to 98 | 3 of 8 | | |
| at the cover while covers are late and there is a line | 83 to 96; nine under 90 | 1 of 21 | 1,962; 2,245 | over 2; 1.2 |

We had hoped for a rule with no memory and no threshold, and keep the three that count a part of the time as [a patch](../patches/turns-until-the-cover.patch). They got stuck too often.
A line should tell the two causes apart, since it forms only once the *majority* is slow. With [that patch](../patches/late-covers-behind-a-line.patch), eight seeds of twelve had no write over 1.3 s beside starved holders. In the other four a line formed for a moment, and then kept itself going.

On two cores of an idle machine, the rule that holds now stored 98, 98 and 99%.

## What is left

**A stuck run** has given up on one disk that is over 500 ms behind. The further layers are half as many bytes again in a set of five, and that disk gets them too, so it never catches up while a backlog keeps the others full.
With eight runs on those cores, one of eight was stuck even with turns that always lasted until the cover. The cure may be to send nothing to a holder that has been given up on. A set of nine or more has that, since a slow server steps aside.

On separate machines near the limit of their links, levels rose to 3 to 5 in one run, where `ef3e5266` stayed at 2. A full link stops that only if its rate is known. Not raising levels while there is a line would cover both, but hanging holders make a line too. We did not measure it.

The simulator's disks can now have a rate, which the log shares. `a_flood_on_disks_of_unequal_rates_is_held_to_what_covers_it` stored 313 to 439 writes of its last six seconds with the rule, and 39 to 66 with none.
