# Steering among starved servers

**What holds now.** The generator steers through the Rust client. One server's refusal pauses nobody. Any server can refer a read. A server whose puts lose to their hedges is shunned for ever longer. [The design](../../docs/design/steering.md) has the steps, and [the first entry](steering.md) the earlier choices.

## The problems

[On separate machines](../runs/one-set-through-failures.md) steering had gained nothing. Fronts were starved as often as servers, and the generator went by the key alone. [At full size](../runs/where-the-time-goes.md), the whole tail was one or two servers of 100: clients kept sending to them, and paused after each `SlowDown` though 97 had room.
Behind 1 Gbit/s the servers sent 6.0 bytes for each one stored, where 5.3 are needed.

## Choices

| question | options | choice |
|---|---|---|
| How does the generator steer? | A copy of the logic would measure something that no user has. | It calls the Rust client, and the router that went by the key alone is gone. Its default is still any server, since that is the main job. |
| When is a `SlowDown` an overload? | Every one was, and that stopped all hedges while any server refused. A request's second refusal happens every few seconds with a quarter of the servers starved. | When half of the servers have refused within 0.5 s. But a client [asks before it sends a body](../bugs/availability/light-client-never-asks-first.md) after any. |
| How does a server without an index refer? | To ask a voter first costs every read a round. | It refers after the lookup that the read needs anyway. So does a voter that had not applied the write yet, which may have been the unexplained part of the 6.0 bytes. |
| When does a read leave its keeper? | With one margin for all requests, 12 to 15% took detours, and each such read is relayed. | The margin grows with what relaying costs on that link. A delete leaves sooner than before. |
| How is a weak machine remembered? | A lag fades within a second or two, and starvation lasts a minute. | A running mean, the *drag*. That was not enough: one of 56 clients sends a server five puts a second, and the mean hardly moved. Starved servers kept 30 to 70 puts a second, which took 460 to 630 ms. |
| And with so few samples? | Lateness may have a cause that all servers share. | *Strikes.* A hedge that wins began later and ended sooner, so it compares two servers at one moment. In a healthy cluster at most 0.1% of the requests had one. The puts that probe a doubted server are hedged early, so they are not the tail. |
| Should every Rust client steer? | It would connect to every server, and a short command learns nothing in time. | It stays a choice, `routing_by_key()`. |

## Figures

Each is one run of 8 s of `benchmarks/slow-machines`, before strikes, with 25 servers, four fronts and the generator on one machine of 32 processors. **Its host took about four of those during the first table's runs,** so the bytes say more than the times do.

| `live` at 368 MB/s behind 1 Gbit/s | worst p99, ms | bytes sent for each | detours | failed |
|---|---|---|---|---|
| the generator steers | 222 | 5.33 | | 0 |
| through fronts | 1,028 | 5.40 | 13.6% | 0 |
| the same, with twenty times the margin for relaying | 1,974 | 5.60 | 8.7% | 0 |
| with almost no hedges | 5,669 | 5.91 | 19.7% | 28 |
| with both, and placing by the backlog alone | 375 | 5.26 | 3.8% | 0 |

The runs through fronts differ too much to rank their settings, so no constant was changed for them. At 300 MB/s fronts gave 352 ms and 5.35 bytes, while the host took over five processors.
At that rate three servers with a quarter of their link gave 3,097 ms and 13 failed requests, and with a quarter of a core 10,879 ms and 40. **Those miss the aim widely,** and the host's part in that is not known.

| `live` at 200 MB/s, 2 ms apart; worst p99, ms | healthy | three servers stall, never the leader |
|---|---|---|
| the generator steers | 71 | 121 |
| through fronts | 98 | 319 |
| through fronts, without the drag | 71 | 237 |

So the drag has shown no gain on one machine, where slow servers change every 3 s. It is meant for longer spells.
With nine servers on five crowded cores, `benchmarks/starved-outage --rate 400 --slow 2` compared the new generator with the one that went by the key. While two servers stalled, a typical second's p99 of PUT was 56 and 98 ms against 207 and 221. With two more away it was the same for both, 260 to 290 ms, since no cover can then do without a stalling holder.
With a quarter of a core, one pair of runs was worse for steering: 223 ms against 160.

### Why fronts had the longer tail is not known

Nine servers behind 400 Mbit/s ran `live` at 50 MB/s, once each, on five cores of a crowded machine. The wide gap did not come back.

| | worst p99, ms | the same while one server stalls | referrals |
|---|---|---|---|
| the generator steers | 469 | 553 | |
| through one front | 469 | 831 | 0.1% |
| through four | 545 | 664 | 12.4% |

The two ways differ in more than the hop. One generator knows every value's keeper and all of the load, as one front does. And the client hedges a late body, which a front does not even time.
[A later entry](many-fronts.md) has the run at full size.

## Overload

`SERVERS=9 benchmarks/overload --peak 160` ran on the same crowded cores, up to five at a time. Each figure is one run's percent of the peak that was stored.

| clients | stored |
|---|---|
| one generator, in turn to each server | 99 |
| 24 of those | 95 |
| 24 that steer, before they [asked first after any refusal](../bugs/availability/light-client-never-asks-first.md) | 70, 91 |
| and since | 88, 92 |
| **one that steers** | **76, 83, 72, 84** |

So steering brings no collapse, but one busy client that steers stores a fifth less than one that does not. That is open. With 24 clients, steering or not, the p99 was still over 6 s ten seconds after the flood, since each has a budget of its own.

| tried, for one client that steers | stored |
|---|---|
| shunning nobody while half are shunned or refusing | 74, 67 |
| going by the key alone | 82 |
| not leaving a server for a second after a timeout | 88 |
| both of the last two | 89 |
| always the server with the fewest requests in flight | 96 |
| and not leaving one after a timeout | 74 |
| the fewest in flight, only while half of the servers refuse | 91, 74 |
| or while a third do | 91, 86 |

Uneven load seems to be the cause: a server that is offered a burst refuses, while another's link idles. None of these was merged. The best gives up the keys' servers altogether, and the others are within the noise.

## What a front costs

On an idle machine `benchmarks/http-cost` gave, in one run: 1.2 core-seconds a GB for GETs and 1.9 for PUTs, and with HTTPS on both sides 2.3 and 3.4. The aim is 1.5 with HTTPS.
In a profile of such GETs the kernel takes 42%, copies 15% and the cipher 14%. Waking threads is about a tenth, and with one thread a front took a fifth less.

Running it on the servers' loops gained 0 to 10% for large values on a crowded machine, in two runs. Small GETs over HTTPS cost 1.7 times as much, perhaps for handshakes after stalls. It was [merged later](many-fronts.md#what-a-front-costs).
`rustls`'s unbuffered interface would save two of four copies, or about 7%. Neither reaches the aim, which seems to need TLS in the kernel.
