# Refusing only when that helps, and starved gateways

**What holds now.** A write's turn ends once most holders have it, unless covers have lately been very late. Every window and limit moves by one rule, in `admission/pace.rs`.
A slow gateway passes its packs to a peer, and readers go round a server that is keeping one of them waiting.

## The problem

[On separate machines](../runs/one-set-through-failures.md), covers took 430 ms and ordering 180, because a few servers were starved. Every write was late, so each limit fell to its floor, and 300 of 490 writes a second were refused while links and cores were half idle.
Excusing the wait for the leader had only moved the edge. `benchmarks/starved-outage` shows this on one machine: with nine servers on five crowded cores, `5e84dde6` refused 5,438 requests in 21 s, and 258 failed.

## The options

| option | verdict |
|---|---|
| A longer `queue_delay_ms` | It halved the failures on those machines, and is as much slower under real overload. |
| Halve the window now and then, and see whether the delay falls | Not built. One gateway of 25 hardly changes a shared queue, so all would have to try together, and equal runs there differ threefold. |
| Go by the use of each resource | Not built. Disks and unpaced links have no such measure. |
| **Count only the time until most holders have a write** | Until then it uses links, processors and disks that all writes share. Afterwards it waits for the few that are slow, and costs only memory. |

The whole time still has a limit of three targets, since clients leave, and since a leader can be overloaded too.

The limiter and the turnstile had two versions of Little's law. They now share one, which gives the limiter two things:

- **A delay that the floor does not shorten is not counted.** Before, the limit stayed at the floor for as long as the delay lasted.
- **A quick request gives back what a late one took,** as far as it shows that to be safe. A stall used to cost several rounds of growth, just when its backlog had to drain.

In the simulator, a flood of twice what an unpaced link carries had 3,157 to 4,000 of 4,000 writes refused on six seeds of eight without the first, and about 2,200 with it.

**Wrong guesses.**

- We left the window of a paced link at 250 ms. It no longer included ordering, so links stayed full, and Raft's messages queued: a crowd's writes collapsed on 2 of 22 seeds. With nine real servers behind 30 Mbit/s, our client had 71% of the peak stored, against 93% with three quarters of that window and 94% with half. It is now half, and a long line is twice as many windows, or ten busy writers were refused. The figures below were taken before that, and before the next change.
- We took a gateway for calm 250 ms after its last refusal, or once a quarter of its limit was in flight. But the limit now jumps with a quick batch, and up to 38% of the refusals then came late. It is now a round longer, and a sixteenth.

One scenario demanded refusals from disks that took 150 ms for any amount. All of its writes are now stored on some seeds, so it floods a link instead, with the same limits.
The disks have a scenario of their own, in which no write may time out. With disks of 2 s, on which a write takes most of its 8 s, the 3,054 writes that a first burst gets in mostly do time out. Later ones are refused in 25 ms.

## Starved gateways

A slow gateway sends each pack once, to a peer that disperses it as it would for another set. [A trial](stepping-aside.md#passing-packs-to-a-peer) had shown a put p99 of 1 s in place of 2.5 beside a server with a quarter of its link.
That cannot be enough for its direct clients: under `live` it must still send them three bytes for each that it takes, and has room for about two.

A reader hedged a late answer only from a budget of 3%, and otherwise waited for 400 ms. Now one late read makes the next avoid that server, which moves no byte twice.

## Figures

`benchmarks/starved-outage --rate 3000 --gateways 8 --seconds 3 12 4` had 25 servers on 16 cores, with the leader and four more away, and six stalling by turns. Other benchmarks ran on the other 16, and the host was busy in four runs of six. No answer was wrong.

| three runs each | before | the new rule alone | and passing and avoiding |
|---|---|---|---|
| put p99, ms | 6,717; 440; 1,008 | 410; 455; 369 | 397; 479; 338 |
| get p99 | 1,843; 276; 371 | 293; 309; 264 | 274; 291; 251 |
| slowest write | 10,945; 1,556; 1,901 | 610; 606; 836 | 606; 819; 627 |
| `SlowDown` | 20,745; 0; 0 | 0 | 0 |
| failed | 171; 0; 0 | 0 | 0 |

So the rule is the gain. Passing and avoiding are within the noise here, where links are free and a stall stops all work alike.

## What still stands in the way

**Overload.** With 25 servers behind 30 Mbit/s on four to six cores, and the peak taken as 420 a second, our client had 86, 81 and 74% stored before, and 80, 74 and 78% after. boto3 had 80, 80 and 78%, and then 82, 77 and 76%.
That is the 79% which the inbound links allow if every body crosses them once. With nine servers, and the two builds side by side on crowded cores, boto3 had 78 and 87% before, and 88 and 93% after.
We suspect that bodies which crowd the link arrive too slowly to fill the window, so that no line forms and all are invited. [A patch](../patches/invite-bodies-in-turn.patch) invites them in turn then. [It gained nothing, and with more processors 25 servers collapsed.](../runs/overload-on-free-cores.md)

Being well again in 3 s is out of reach while the flood's writes are kept. boto3 gives up almost none, so half a peak of 15 s is still to be stored, in the half that is free.

**Disks that are all too slow got worse.** `SERVERS=5 benchmarks/overload --mbit 0 --device 3 --seconds 10 --peak 118` ran on crowded cores, three times side by side with a build from before the new rule.
That stored 92, 95 and 97%, and half the peak had a p99 under 0.8 s again after 3 to 4 s. With the rule it was 68, 72 and 73%, and the p99 was still 4.7 to 8.6 s after ten seconds.
In the run with metrics no pack was passed on, but 36% of the covers were late and 9% had a higher level, against none. So the likely cause is that the quicker half of the disks sets the window, and the queues of the others grow until further layers are sent, which load them more.
A straggler is not a few servers there. The simulator's disks have no rate, so no scenario shows this, and only the benchmark guards it.

| then, in the same benchmark | stored, % | the p99 ten seconds after the flood |
|---|---|---|
| the turn ends at two thirds of the holders | 91, 89, 63 | 7 to 9 s |
| no level rises; no pack is passed | 70; 66 | over 8 s |
| the turn always lasts until the cover, which gives up the gain beside starved holders | 102 | 0.2 s |
| **it lasts until the cover while covers take over twice the queue's delay** | 93, 97, 90 | 0.2 to 0.7 s |

The last is what holds now. [It has a cost beside starved holders.](late-covers.md) A set of 25 with slow disks has not been measured.

**A return.** We sampled every link twice a second in `benchmarks/returns killed`:

1. The five's log filled the leader's link for 1.5 s, since the newest MiB for each was not rationed. It then counted as slow, and handed over. Older entries now wait for clients' bytes on a paced link, and in one run the leader's link then stayed under 45 Mbit/s of 50.
2. Some server was nearly always probing its link, which fills it. Its readers got no turn meanwhile.
3. While the five are away, the busiest links carry 46 Mbit/s and the mean 32, since keys are routed unevenly. Those servers set a p99 of 500 ms before anybody returns.

With the first cure, and with readers no longer waiting for probes, the worst of the first five seconds was 1,155, 958 and 725 ms, against 983, 1,663 and 1,303. Seconds of about 1,000 ms came later in five runs of six, with either build.
While the five were away, the median second was 778, 540 and 705 ms, against 541, 549 and 668.
A link whose last probes agree is now probed again only once it has been full, or after five minutes. That has not been timed.
