# Giving up on stragglers sooner

**What holds now.** The settings that this entry chose are still the defaults. A gateway waits at least 15 ms for stragglers
before it sends the others further layers, a reader waits at least 20 ms before it hedges, and 80 MiB of shares may be in flight.
That adaptive slack is [gone](packers.md#what-went-and-what-stayed), and [another](levels-by-lateness.md) has come. Both kinds of extra traffic now have
[a budget](hedge-budget.md).

All figures are from one set of 25 servers and 12 clients, 4-core virtual machines with a ceiling of
5.3 GB/s, at `22b6eda` unless it says otherwise. Each run is 10 or 12 s on a fresh cluster.
[strain.md](strain.md) says why no single run means much.

## A regression that was not one

On earlier machines `live` had met its limits at 600 MB/s on `d7b1884`, and missed them on later commits
with up to 1,300 `SlowDown` answers. We had not alternated the two. Alternated, all six runs meet the limits:

| 600 MB/s | put p99, ms | `SlowDown` answers |
|---|---|---|
| `d7b1884` | 247, 171, 204 | 0, 0, 3 |
| `22b6eda` | 198, 217, 199 | 0, 64, 22 |

The tail is the same. The later commit does refuse a little more, its backlog being 300 ms and not 400.
These runs are shorter than those that missed, so they cannot show a fault that needs a minute to appear.

## Where the time goes

We timed every stage of every write on every server, at 800 MB/s. In ms, p50 / p99:

| | a usual server | the worst, short of 0.6 cores |
|---|---|---|
| receiving a segment from its client | 2 / 54 | 5 / 246 |
| from then until it is answered | 85 / 186 | 116 / 356 |
| covering a pack | 33 / 105 | 46 / 247 |
| the same, for packs under 70 kB | 31 / 105 | 37 / 220 |
| ordering it | 33 / 82 | 39 / 100 |
| one write and sync of shares | 1 / 14 | 11 / 61 |

So the disk is not it, and neither is the sending of a pack's own bytes: a small pack takes as long as a
large one. A pack waits for *other servers*. And the median pack went out at level 4 on every gateway,
the most that the adaptive slack allows, so that more than two servers were late for a tenth of all packs.
At any moment several machines have just lost their processors for some tens of milliseconds.

A gateway waited at least 30 ms for those, and more in proportion to the bytes that giving up would cost,
before it sent the others further layers. A reader waited at least 40 ms before it asked others. Both
waits also follow the usual delay, which is what keeps a busy cluster from answering slowness with more
load. The minimums were guesses, and about twice that delay.

## What we tried

`live` at 800 MB/s. Runs of different rows were interleaved; within a row they are in order.

| | put p99, ms | within the limits |
|---|---|---|
| as it was | 279, 216, 385, 274, 249, 309, 211 | 3 of 7 |
| no adaptive slack | 295 | |
| the same, a slack of 1, and 80 ms for stragglers | 287 | |
| 40 ms of waiting for company, and 120 before hedging | 230 | 1 of 1 |
| send buffers of 256 KiB, to keep queues out of the kernel | 334 | |
| a window of 3 MB of packs, not 12 MiB | 557 | |
| a window of 32 or 48 MiB | 262, 173, 197, 293, 307 | 2 of 5 |
| that, and 600 ms of backlog | 305 | |
| that window, and two threads | 311 | |
| **that window, 15 ms for stragglers, and 20 before hedging** | **187, 171, 162, 214** | **4 of 4** |

Our first guess was that level 4 was the disease: 22% more bytes, sent just when links are busy. Without it
nothing improved. The second was the window, since a small one is so harmful and a starved gateway has about
11 MB under way in a burst. Alone, a larger one cannot be told from noise.

## The choice

The last row. We did not try the shorter waits without the larger window, nor each wait alone. Its four runs also
happened to lose less to their hosts: the worst server was short of 0.3 to 1.2 cores, against 0.7 to 1.8 in the first row.

The window now counts bytes of *shares*, 80 MiB of them. With all servers up that is 29 to 35 MiB of packs.
With 12 down it is 6 MiB, where 32 would have made 416 MiB of shares, twice what the queues to peers hold.

## The disk under the disk

Until now these machines had kept their data on an 8 GiB loop device, an ext4 within an ext4. The stages above
are from that, and that run's put p99 was 350 ms. The other runs at 800 MB/s used the machines' disks directly,
which brought a usual server's sync to 1 / 8 ms. The figures of earlier journals are all from the loop device.

## It did not repeat

On the next set of machines, whose hosts took more, these defaults missed the limits at 800 MB/s in five runs of five. In
turn with `22b6eda` their put p99 was 369, 393 and 469 ms, against 471, 506 and 395. So the tuning may help, but the four of
four above owed much to calmer machines.
