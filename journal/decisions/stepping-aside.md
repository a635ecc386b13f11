# A slow server steps aside

**What holds now.** A server whose process has stood still for 100 ms counts as [slow](strain.md) at once, for 1.5 s, unless its peers have been slow lately too. A slow server hands over the lead, fails the health checks of balancers, and refuses nobody.
Three of 25 may be slow while up to seven are down.

## The problem

- A server that stalls for 200 ms and runs for 400 was never slow, since that took 0.7 s of lag without a break. As the leader it delayed every request at each stall.
- A slow server passed its health check, so balancers kept sending it clients.
- With five down, only one could count as slow. On separate machines the lead then went to a starved one and stayed, and ordering took 180 ms in place of 40.
- One that had recovered kept its place for 4 to 32 s, while the slow machines change every few seconds.

## The choices

| question | choice | what we passed over |
|---|---|---|
| How is a stall seen? | A timer of 50 ms sees how late it is. That costs 20 wake-ups a second, in sets of nine or more. | Pings come every 250 ms, and miss many. |
| How many stalls? | One, since the leader's second would delay everybody again. | |
| What if all stall, as when their machine does? | The server pings at once, and judges 50 ms later, when its peers have told of theirs. | |
| What of its clients? | It serves them all. | A trial answered 503 at once. That took the p99 beside a server of 15 Mbit/s from 713 ms to 111, but raised the main job's from 557 to 836 on separate machines. It would also lose an encoder's segments, and shut out an SDK that has one address. |
| Which checks fail? | Those with no `Authorization`. | Our client checks a server before its first write. If that failed, one with a single address could not write. |
| Who gets the places? | Those that are behind now. A leader needs none to hand over. | |

**A wrong guess.** We first required a stall to be three times the median of the peers' lags, as for lag. Nine overloaded servers on one core then passed the lead on, because the busiest process seems to stall,
and `servers_on_one_core_serve_a_crowd_with_small_values_steadily` failed. It must now be eight times the highest recent median.

A reader needed no change. It does not ask a slow server for a value in its memory, and hedges a first stall from [its budget](hedge-budget.md).

## What is measured

The simulator shows that a leader has handed over within 300 ms of the end of its first stall. That stall still delays every request, unless [its followers replace it](takeover.md) meanwhile.

Real servers have been timed only on four cores of a crowded machine, with the first version, in one run each of `benchmarks/slow-machines` at 15 MB/s. The worst p99 of the healthy servers' clients went from 270 ms to 465 with stalls before, and from 330 to 350 now.
The healthy figures show how little that proves.

## Passing packs to a peer

A slow gateway could have a peer code and send its packs, as [it once did](packers.md#what-went-and-what-stayed). Under `live` its link sends 2.27 bytes of shares and 3 to readers for each that it takes, so we expected little.

That was wrong. Nine servers behind 200 Mbit/s took `live` at 10 MB/s for 24 s, while one had a quarter of its link. The two variants ran side by side on a crowded machine, with a trial:

| in three runs, ms | it sends its own shares | a peer does |
|---|---|---|
| put p99 | 2,966; 2,392; 2,458 | 971; 1,028; 954 |
| get p99 | 3,342; 2,523; 1,843 | 1,196; 1,491; 1,262 |
| worst p99 of the other servers' clients | 1,158; 1,126; 1,921 | 427; 396; 416 |

Neither holds the limit of 250 ms. It is [now in the product](useful-refusals.md#starved-gateways).
