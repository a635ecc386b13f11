# Waiting for the links while many servers are down

**The problem.** With twelve of 25 down, each byte crosses the links twelve times. Offered 30 MB/s behind 250 Mbit/s, the set stored 1.
[A first cure](degraded-service.md#overload-with-twelve-down) capped what a gateway admitted, and was withdrawn because it refused light loads.

## Options

| | verdict |
|---|---|
| Cap the limiter | It sheds after 250 ms, so any cap that prevents the collapse refuses an encoder's burst. |
| Lower it only once writes are late | Not built. A harmless burst is late too, so the next would be shed; and a flood is admitted before any of it is late. |
| Shrink the dispersal window, and queue in order | Not built. Under overload it would serve just the writes whose clients are about to leave. |
| **A small window, and a line that turns round** | Chosen. |

The first cure had joined two questions: how much is on the links, and who is refused. [The turnstile](../../crates/node/src/admission/turnstile.rs) parts them.

- The gateways that have writes divide what the surviving links carry in 250 ms. A gateway that is alone gets all of that, since fan-out spreads its bytes over them all.
- Other values wait, and cost nothing if their clients leave. Once the line is both late and long, or a client has left it, the newest goes first. Long is eight windows, or 8 MiB if that is less.
- A value is refused only after 3 s of being passed over in a long line. That wait keeps refused bodies off the links, so the first cure's spacing of refusals is not needed.
- Each principal has its own line. Playlists and bulk writes do not wait here, and a value's later packs go first.

It was on only while a byte cost more than three, and is [now on whenever the link is paced](../bugs/data-loss/overload-is-noticed-late.md). The first cure's timers, and its reader that asks for few shares, came back as they were.
A write's rank cannot go in the plan of a fan-out without a change of format, so its parts rank as a write that has just begun.

## Figures

`benchmarks/failures job --down 12 --job-mbit 250 --offer 120 --duration 16`, in single runs on six cores of a crowded machine. Clients repeat a request for 40 s. The job needs 17.8 bytes sent for each, so the links allow 22 MB/s.

| | MB/s stored | bytes sent for each | failed | attempts that timed out |
|---|---|---|---|---|
| `ddca9a6`, measured earlier | 1.0 | 288 | 643 | |
| the withdrawn cure, likewise | 15.2 | 19.6 | 0 | |
| the turnstile, the timers and the reader | 13.7 | 21.1 | 0 | 816 |
| **and a gather waits for its inbound link** | 17.6 | 19.6 | 0 | 374 |

In the third row the whole set stopped for a second now and then. A gather asked for its twelve parts at once, as [reads once did](link-queue.md#finding-the-tail), and we take those stops for lost packets.
Pacing the parts also took the put p99 at 10 MB/s from 406 to 340 ms.

A few clients that each wait for their last write fare better too. These are writes stored and refused in 10 s, through one gateway with twelve down, behind 100 Mbit/s, and the longest wait.

| clients | `da1dde4c` | now |
|---|---|---|
| 4 of 1 MiB | 61, 0; 0.9 s | 61, 0; 0.9 s |
| 8 of 1 MiB | 58, 36; 2.3 s | 65, 0; 1.8 s |
| 12 of 1 MiB | 51, 69; 2.6 s | 67, 6; 5.2 s |
| 3 of 4 MiB | 16, 8; 2.3 s | 17, 0; 2.9 s |
| 48 of 256 KiB | 51, 411; 5.7 s | 86, 63; 8.7 s |

But a line that has turned round is less even: the unluckiest of the twelve stored one value, where it had stored three.

## Costs

- With many servers down, `SlowDown` takes 3 to 4 s to come.
- Where a gateway's line is long, its writes end in another order than they came.
- Links that are faster than about 2.6 Gbit/s are not paced unless `link_mbit` is set, and so have only [the window that latency sets](../bugs/availability/overload-on-few-cores.md).

## Refusals are not always slow

`clients_that_repeat_refused_uploads_at_once_do_not_fill_the_link` ran one seed, and allows refused bodies 85% of the link. In seven seeds of eight they take 52%, but with `SCENARIO_SEEDS=8 SCENARIO=9:5` they take 154%.
There the first 32 writes all end late, and 178 are then refused within one second. We take those for the limiter's, which comes before the turnstile and does not wait 3 s.
In that run the last five writes also time out, and get no `SlowDown`. Since the window is [sized before the first write](../bugs/data-loss/overload-is-noticed-late.md), 120 seeds pass, and the test runs 40.
