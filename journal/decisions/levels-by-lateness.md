# A pack's level follows its holders' lateness

**What holds now.** A pack's slack is one, where it was two. A gateway times the answers that come after a pack's majority, and begins its next packs at the level for which the expected wait and the price of the bytes are least (`core/src/policy/stragglers.rs`).
Once the [hedge budget](hedge-budget.md) is spent, a late pack waits for that price too, and no longer always for 400 ms. [The price has since fallen](packs-in-flight.md#the-last-holders) where the majority is quick.

## The problem

On [separate machines](../runs/one-set-through-failures.md), five servers were down and about six starved. A cover took 430 ms. That is the 400 ms for which a pack waits once the budget is spent, and one more round.
The pack then sent its further layers anyway. So the budget saved no bytes there, and each pack found out again what the one before it had known.
Servers that declare themselves slow did not help: they are left out only while at most six are out in all, and otherwise were not counted in the level either.

At the same time a healthy set paid for two stragglers in every pack, which is 2.27 times its bytes, where one costs 2.08.

## The rule

- **The wait** at a level is the longer of two. One is the average over about 32 packs of the time from the majority's answer until only that many servers lacked the pack. The other is how late the holders are, at this moment, with earlier packs.
- **The price** of twice the bytes is eight times what the majority usually takes, and at least three times `straggler_wait_ms`. Full links, disks or processors slow the majority, and so make bytes dear.
- **The gateway's own link** raises that price once it is half full, and a thousandfold at three quarters. A link that is not paced does not count.

Late holders are still sent their shares, so nothing has to be repaired. Fan-out keeps its own level. Safety rests on the acknowledgements, as before.

[An earlier adaptive slack](stragglers.md#where-the-time-goes) counted late covers, went up to four, and knew neither who was late now nor what bytes cost.

## What we tried

In the simulator, five of 25 were down, two gateways took 100 values of 64 KB a second for 12 s, and six holders stalled for about two fifths of the time. Cells are the median and p99 in ms, and the bytes sent for each, for two seeds.

| | stalls of 200 ms | stalls of 40 ms |
|---|---|---|
| a slack of 2 | 30, 174, 3.7; 20, 130, 3.7 | 10, 43, 3.4; 11, 41, 3.4 |
| an average for each holder, and a least price of 120 ms | 41, 224, 3.8; 39, 230, 3.8 | 25, 67, 3.0; 26, 64, 3.0 |
| the same, and no wait of 400 ms | 41, 168, 3.9; 39, 172, 3.8 | |
| the same, with a least price of 48 ms | 9, 144, 4.5; 9, 131, 4.3 | |

**An average for each holder was a wrong guess.** Six that stall by turns have equal averages, so no further level seems to gain anything. It is the averages by level that show the gain. They also stay true when late holders turn out to be down.

That trial never went above level 10. With six holders that were always most of a second late, it gained nothing, and the median write took 1.3 s.

## On real servers

`starved-outage --rate 4000 --seconds 3 10 3` ran once with each build, on an idle machine of 32 processors. The median PUT before, during and after the outage went from 17, 34 and 28 ms to 15, 28 and 33.
The p99 stayed at 290 ms during it. Clients use the stalling servers there, and a stall lasts up to 250 ms, so no level can shorten that tail.

`returns killed --stages` shows where writes wait behind links of 50 Mbit/s. Both runs had six cores of a crowded machine, and the second had the first trial of the rule.

| five away | a slack of 2 | a slack of 1 |
|---|---|---|
| mean cover; mean order, ms | 58 to 78; 5 to 10 | 42 to 59; 18 to 25 |
| packs that took further layers | 0 | 0 |
| the mean link, and the fullest, Mbit/s | 34; 45 | 31; 44 |
| the longest queue for a link, ms | 190 to 390 | 65 to 170 |
| each second's p99 of puts, ms | 480 to 1,080 | 160 to 380 |

**So that tail is no straggler's.** A write and its reads take a gateway's link for about 70 ms, and with five away the links are 70% full. Writes queue at whichever gateway has just had a few too many. One server was not paced in the first run, so the slack may not be all of the difference.

## On starved machines

The rule first had no part for the link. In one run of `mix` on four sets, with four servers of each away, sound gateways sent 229 MB/s of about 240 that they can. Covers took 178 ms, and they refused 336 writes a second.
The build before it, on slightly calmer hosts, sent 194, covered in 102 ms and refused none. **We had thought that a full link would raise the price by itself, but the stragglers' waits seem to grow with it.** The link's part has not run on such machines.
