# A quiet return

## The problem

Five servers of 25 were away for 15 s, behind links of 50 Mbit/s that clients half filled. The worst second's p99 of puts was about 255 ms while they were away, and 815 to 1,925 ms after they had returned.
Without `link_mbit`, both runs collapsed for good. There were three causes.

1. A restarted server was `recovering` until it had every pack that it had missed. So it used its whole window, and every server gave repair half of its link. The survivors' links went from 68% full to 88–95%.
   On separate machines, repair read up to 869 MB/s, three times what clients wrote. Yet those packs had been covered without it.
2. A kill released at once all the repair of stragglers' shares that had been put off.
3. A returning server began unpaced, and probed while its repair filled the link. Such probes gave no result. On separate machines, 3 of 20 paced themselves at 992 to 2,397 Mbit/s, having been too fast to pace before.

`benchmarks/returns` shows all this.

## Counting again

Slower repair alone would have kept a server `recovering` for three times its absence, and a rolling restart waits for that. But it was never true: a server that was away and is back is no failure.
Full servers were already [forgiven](../bugs/availability/full-server-never-up.md) the packs that the watermarks show to be covered without them. Now every server is, so a special case has gone.
`up` means that the server counts again, and `settled` that the space has been freed. Nothing in `deploy/` or the runbooks needs more than the first before it stops a server.

Forgiving by itself makes nothing quiet. Tried on the last release, it gave a worst second of 2,785 ms. Background work has the lower class on a link, but still fills all that is idle, and shares and uploads arrive unasked.

**A wrong guess.** We thought that forgiving would reach every pack. But watermarks understate: a gap covers a whole run for one missing share. So a few of the newest packs could not be forgiven.
The server repaired those to level 0, and waited for their floors to fall, while the others were in no hurry with theirs. Two of three servers stayed `recovering` for all of 30 s. Now such a pack is fetched up to its floor.

A damaged share that was set aside is still kept until the server lacks nothing from before its start.

## The pace

| option | verdict |
|---|---|
| 0.4 missed packs for each new one | The first trial: 199 and 190 ms after the return. It counts packs and not bytes, and a nearly idle cluster would need hours. |
| A ceiling for background work in the link's queue | It does nothing for processors, disks or links that are not paced, and would slow imports and merging. Not built. |
| Going by the latency of clients' writes | That needs a latency without repair to compare with, which drifts during a long one. A returning server has few clients to ask. Not built. |
| **Going by the use of each resource, over a floor** | Chosen. Use rises smoothly before any queue does, so the rate can approach its limit from below. |

The rate is multiplied by the inverse of the strain in each second. Near the limit it therefore creeps, and on an idle set it quadruples. The strain is the helpers', since a returning server's own processors and link are idle until clients find it.
It is their mean, because on separate machines some server is always starved. It travels in a notice of its own, since a ping's form is frozen. Until level 13 a server goes by its own strain.

The floor is the first trial's ratio, in bytes. Repair moves about 1.4 bytes for each of a pack, so 0.4 costs 0.56 for each byte written. With five away, the larger shares alone had cost 1.06.
A floor of a third, with links aimed at 65%, had not ended 40 s after an absence of 20, and would have needed about 75.

Clients count as writing only if their shares arrive. The older test, that the log has grown, is true for 2 s after every start, and would have slowed an idle cluster's repair.

**Not covered.** A volume is one step of the pace, so its helper's link is full for as long as it takes to read one. Hard drives have no part in the strain. A set that only serves reads is repaired at full speed.

## A floor from the backlog

We took it that a strain over 1 means busy clients, whose writes then set the floor. That was [wrong](../bugs/availability/one-write-holds-repair.md): a disk can be slow, and a machine busy, with no load of ours.

| option | verdict |
|---|---|
| Leaving out all delays, and going by the links alone | Readers can fill a link too, and the floor would be as low. Not built. |
| Not counting a delay that does not fall with the pace | It is one more judge of slowness, and bounds nothing. Not built. |
| The backlog of the moment, divided by the absence | It falls as repair goes on, so the end never comes. Not built. |
| **The fastest rate at which the backlog arose, kept until those packs are repaired** | Chosen. The packs' dates give it, so a restarted server needs no memory of its absence. |

The floor is a fifth of that rate, where the manual allows ten times the absence. Dates are in whole seconds, and the first look comes some seconds after the return, so a tenth would miss.
The pressure on the processors is the whole machine's, so it has gone from the strain and from the window.

## The link's rate

| option | verdict |
|---|---|
| A file with the last rate | The first trial: 1,663 ms without the pace, and 360 with it and 6% less on the link. It is one more kind of file, and goes with a lost disk. |
| **The peers remember it** | Chosen. One request names a server's rate and returns the peer's, so a rolling restart forgets nothing. After a restart of all, the links are idle and can be probed. |

A remembered rate counts as one of the last four probes. So a faster link shows in the first probe, which comes early if the pace holds clients back. A slower one takes four, and those come 10 s apart while they find under three quarters of it.
The pace is 95% of the best probe.

A probe used to keep 1.5 MB in flight, which is 250 ms of such a link. It now keeps 25 ms of the rate that it expects. All servers also used to ask the same peers first.

## Figures

These are three runs of `benchmarks/returns killed` with `278a313e`, in turn with `ef3e5266`. 25 servers had links of 50 Mbit/s and no `link_mbit`, on an idle machine of 32 processors. The host was busy in both third runs. No answer was wrong.

| | `ef3e5266` | now |
|---|---|---|
| the worst second's p99 of puts, ms: healthy | 168, 103, 144 | 164, 119, 154 |
| while away | 1,589, 1,712, 1,335 | 1,794, 1,237, 1,311 |
| after the return | 12,190, 13,238, 13,894 | 1,270, 979, 1,737 |
| requests failed | 25, 365, 1,640 | 0, 0, 0 |
| seconds until the five count again | 40, 38, 38 | 6, 6, 5 |
| seconds in which one then did not | 0, 0, 0 | 0, 5, 3 |
| seconds until they are repaired | 40, 38, 38 at most | 31, 35, 55 |
| a healthy link's Mbit/s | 26.6 to 26.8 | 22.0 to 22.7 |

**The aim of 250 ms is missed.** In the first two runs only the first 3 and 5 s after the return were over it, and the rest under 215. In the third, 53 of 59 were, for no cause that we have shown.
The outage itself has a p99 of about a second with either build, so its backlog may be what those first seconds see. The new build also begins with emptier links, for a reason that we did not trace.

The first trials were single runs of `SERVERS=13 benchmarks/returns CASE --mbit 40`, with three servers away for 20 s. They had five cores of a crowded machine, on which 25 servers could not carry the load.
That machine's pressure on its processors was other programs', so the builds with the pace were made to leave it out of the strain. Cells are the worst second's p99 of puts, in ms.

| build | case | healthy | away | after the return | counts again, s | repaired, s | failed |
|---|---|---|---|---|---|---|---|
| the last release | `killed-told` | 157 | 197 | 4,014 | 7 | 7 | 0 |
| the last release | `killed` | 212 | 1,360 | over 10,000, for good | not in 20 | not in 20 | 763 |
| remembered rates and forgiving | `killed` | 240 | 811 | 791 | 1 | 19 | 0 |
| with the pace, at a third and 65% | `killed-told` | 179 | 344 | 358 | not in 40: the wrong guess above | not in 40 | 0 |
| the same | `killed` | 206 | 403 | 553 | 1 | not in 40 | 0 |
| **as it stands** | `killed` | 365 | 844 | 618 | 1 | 56 | 0 |
| **as it stands** | `cut` | 255 | 594 | 639 | 4 | 56 | 0 |

Even healthy seconds were over 250 ms there, so these runs show only that the return is about as good as the absence. In the last two, repair stayed at about its floor, since ten servers carried all clients.
A calm machine, 25 servers, a rolling restart and an idle refill have yet to be measured.

**A relapse.** In the last `killed` run a server was `recovering` again for 2 s, as its repair ended. Probably another's gaps were joined across packs that it holds, which withdrew a claim. That errs on the safe side.
Repairing the newest missed packs first might avoid it.

## The leader's link

**The problem.** With all of the above, the worst second after a return still had a p99 of 0.7 to 1.2 s. Our machine lost half of its time to its host, so we ran the benchmark's load in the simulator, with [a patch](../patches/returns-in-the-simulator.patch).
It has 25 servers, links of 50 Mbit/s, 175 writes a second and their reads, and tallies each link by lane. Its clients route by key, but neither steer nor hedge, and its processors take no time.

Nearly every second's p99 was that of a request **through the leader**. Its link carried 12 Mbit/s of Raft while the five were away, and 18 afterwards, on top of the 30 that every gateway had. So its queue was long already, and after the return it never emptied.
Repair was not the cause: with none, and no probes, the p99 rose to 5.5 s. Four more things happened in the first two seconds.

1. The five lacked 3.5 MB of the log, which took the leader's whole link. Catching up was meant to yield unless a follower had a client, but a server that starts asks for a read index, and so always seemed to have one.
2. Gateways counted on the five at once. Each of those then retracted, and voided the covers in flight. There were 200 to 300 renewals, and some writes were ordered time after time.
3. The leader's queue made it doubt its rate, and its probe delayed every request.
4. A gateway passed a pack to a server that lagged, whose cover was void. And the pack's wait in its own queue counted as the peer's lateness, so it was sent three times.

| change | the worst second's p99 of puts in the first 8 s, ms; three seeds |
|---|---|
| only 3 and 4 mended | 4,786, 3,121, 4,112 |
| **all** | **264, 344, 314** |
| all but spacing the rounds while the link has a queue | 676, 1,298, 492 |
| all but the leader's passing its packs while its link has a queue | 514, 421, 553 |
| all but leaving out a voter until it has caught up | 379, 338, 456 |
| all but catching up with a third of the link, 20 ms at a time (and rounds spaced half as readily) | 589, 440, 577 |
| all, with the five cut off and not killed | 569, 390, 450 |

These are of one build with a switch for each change. The third was seen in one seed, where it made 617 ms. Neither it nor the fourth was timed by itself.
With all, the worst second while away had 416, 410 and 314 ms, and the worst until repair ended 387, 411 and 422. The five counted again after 3 or 4 s, against 5 to 7, and were repaired after 49 to 51.

**What failed.**

- Letting every gateway pass its packs while its link has a queue gained nothing while the five were away, and raised a healthy set's worst second from 110–175 ms to 155–190. A passed pack crosses one more link.
- At first the leader passed its packs whenever its link had a queue. A burst on an idle link then cost half as many bytes again, which a test forbids. Now the link must also have been over half busy.
- Spacing the rounds of a slow link always, and not only while it has a queue, was no better, and would slow a lone client.
- Leaving the five out hid the clients' writes from them, so they repaired at full speed for a second. They now go by what the gateways say.

**On real servers.** These are three runs of `benchmarks/returns killed --limit 28` with `819f3112`, in turn with `b00cf1d2`, which lacks only these changes. The machine had 32 idle processors. No request failed, no answer was wrong, and no server relapsed.

| the worst second's p99 of puts, ms | before | now |
|---|---|---|
| healthy | 74, 72, 71 | 78, 74, 71 |
| while away | 166, 159, 160 | 168, 153, 190 |
| in the first 6 s after the return | 276, 506, 297 | 197, 211, 196 |
| in the 22 s after those | 444, 159, 126 | 602, 135, 344 |
| seconds until the five count again | 2, 2, 4 | 2, 2, 3 |
| MB left to repair after 28 s, of the most | 38 of 88, 34 of 88, 32 of 89 | 29 of 93, 22 of 93, 33 of 94 |

The real clients steer and hedge, so the leader's queue never ran away as in the simulator. Repair would have ended after 35 to 45 s at its last rate. The machine's processor time fell from 373–400 s to 318–338, which we did not trace.

**What stands in the way of 250 ms.** The return itself is now under that, though 10 to 60 ms above the absence. But in three runs of six, of either build, two or three slow seconds came 16 to 25 s later. Their cause is not known.
The first suspect is the first probe of a returned server, which comes 15 to 45 s after its start. `killed-told`, which has no probes, would tell. The second is repair, whose pace has doubled by then.

**The relapse** came in a run of an earlier trial, for 3 s, and in none of these three. The server owed one pack. By our reading another's gaps had been joined across it, which withdraws a claim that is still true.
Real servers of the earlier build relapsed for 4 s on an overloaded machine. `status` and `may-stop` then refuse what would be safe, and never the reverse. Watermarks that never withdraw would need more than 16 gaps, or would delay the pruning of new packs. We did not build them.
