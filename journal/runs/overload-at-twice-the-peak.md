# Twice the peak, behind slow links and disks

`benchmarks/overload`, with five servers unless a row says otherwise. The aim is 90% of the peak over 20 s, no lost segment, no election, and being well once the backlog is done.

**These are single runs, on four cores of a machine with three to five times as many runnable threads as cores.** So a difference of 10 points means little, and "three runs of three" is not shown.
**They booked whole packs, which [has been undone](../bugs/data-loss/slow-uploads-book-the-link.md). Without that, values of 1 and 4 MB got 67 and 79% from insistent clients, and the other rows of large values have not been measured.**
The builds had counters, and lacked the last changes to cached reads and empty values. The first two seconds fill the pipeline, which costs large values about 5 points.

| kind | Mbit/s | insistent | boto3 | other misses |
|---|---|---|---|---|
| puts of 64 KB | 20 | 116 | | |
| 1 MB | 50 | 97 | **87** | |
| 4 MB | 100 | 90 | **85** | |
| cached reads | 50 | **84** | | |
| ranges, before reads had a brake | 20 | **89** | | |
| volumes | 20 | 92 | 92 | |
| volumes that `ef3e5266` wrote | 20 | **89** | 92 | **4 elections** with boto3, not traced |
| 1 MB over HTTPS | 50 | **87** | **74** | |
| 64 KB over HTTPS, with starved clients | 20 | **62** | **23** | |
| 1 MB, with 12 of 25 down | 50 | **75** | **76** | **1 election** with insistent clients, not traced |
| 64 KB, on disks of 3 MB/s | | **89** | | |
| the same, with starved clients | | **12** | **61** | |
| empty values, before [their fix](../bugs/data-loss/empty-puts-depose-leaders.md) | 8 | | **19** | **33 segments lost, 13 elections** |

No other run lost a segment, and no server took over 310 MiB. Whole uncached reads, listings and batch deletes were not run again.

**Being well again** was missed in nearly every run with insistent clients, and in half of those with boto3. Insistent clients repeat for 10 s, so their backlog takes 13 to 17 s of the 15 that are watched.
With `--peak`, any request of over a second counts as unwell, which a value of 1 MB can take on these links.

## With the last changes

Insistent clients, a build for tests, and single runs. The clients' own want of processor time can decide a run, as the last two rows show.

| kind | servers | cores | of the peak | before these changes |
|---|---|---|---|---|
| empty values, 20 Mbit/s | 25 | 16, quiet | 99; the slowest segment took 0.8 s | |
| cached reads, 20 Mbit/s | 25 | 16, quiet | **86**; the slowest segment took 8.3 s, which was not traced | **67; 2 segments lost** |
| cached reads, 50 Mbit/s | 5 | 7, crowded | **75** | |
| cached reads and empty values at once | 5 each | 4, with about 20 other runnable threads | **19** and **6**; no segment lost, and no election | |

## Slow disks

The rate holds for 10 to 15 s, and then halves for some seconds. Counters show why. A gateway whose window has been squeezed to its floor takes its writes' time for the disks' own, and allows 250 ms more.
But that time is the other gateways' queue. Each does so in turn, so the time that was allowed for rose steadily from 50 ms to 770, with no gain in rate. Once batches take a second, writes stand still for one or two, and the windows fall.

It is not fixed. Refusing to learn a longer time while there is a line would hold a set whose disks have really slowed at the floor for good. The gateways would have to share the least time that any has seen, or the holders report their own.

## A server with a tenth of a core

`benchmarks/front-limit 2 --server` served 23% of the peak, and 17% if signed writes did not wait in the line. Connections were 2 to 8 s old when they began, since the kernel's queue of 4,096 is served in its own order.
