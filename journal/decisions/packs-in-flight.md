# A PUT's waits before its cover

**What holds now.** A gateway's next batch leaves once it has three writes for each batch in flight, where 128 KiB count as a further write. No timer's lateness has a part in that.
A set whose majority answers quickly allows for a few more stalling holders. Thrift needs busy processors, and not only pressure. Urgent tasks run first.

## The problem

On separate machines at 379 MB/s, servers were 59% idle and a PUT took 76 ms, where 15 would do. Its cover took 21 ms, and about 6 went to its body and the wait for a pack. [The leader's rounds](rounds-in-flight.md) had the rest.

`benchmarks/write-stages --fault starve` shows that on one machine. All 25 servers stand still for a tenth of their time, 5 to 25 ms at once, and three for half of it. They are 2 ms apart.
[A patch](../patches/packs-tried.patch) has a switch for each try below, and times each stage. *12 cores* are a part of a crowded machine, and *32 cores* a whole one. All data was on tmpfs. **Each cell is one run of 6 to 10 s.**

| the median stage before these changes, ms | body | wait for a pack | coding | from then until a majority | the whole cover | order | all |
|---|---|---|---|---|---|---|---|
| 12 cores, 70 MB/s: 0.3 to 1.5 MB | 1.4 | 0.1 | 0.8 | 2.9 | 6.4 | 11.2 | 19.9 |
| the same, starved | 1.5 | 0.1; mean 2.4 | 0.8 | 2.9 | 15.7 | 11.2 | 32.3 |
| 4 MiB, whose cover is that of its last pack | 14.7 | | | | 9.0 | 11.2 | 36.7 |
| the same, starved | 15.8 | | | | 19.5 | 11.2 | 53.2 |

We had expected the wait for a pack. It matters only from some 400 MB/s on, where timers are late enough. **Starved, it is the wait for the last holders:** the majority is as quick as ever.
A holder already synced whenever its last sync had ended, and took 0.1 to 0.2 ms.

## When a pack leaves

A rule's *weight* is the waiting writes, and one more for each 128 KiB. *n* is the number of batches in flight. Cells are the servers' cores, the median PUT in ms, and the packs a second, on 32 cores.

| a pack leaves | `mix`, 7,000/s | `live`, 700 MB/s | `live`, 400, 2 ms apart | the same, starved |
|---|---|---|---|---|
| by timers' lateness, at `f2a1a64e` | 21.0; 44.5; 1,520 and 21.9; 34.8; 2,295 | 18.4; 60.9; 1,165 | 16.1; 31.4; 1,374 | 13.9; 76.3; 701 |
| the same rule, in the patched build | 21.5; 42.2; 1,702 | 18.7; 64.0; 998 | | 14.7; 58.6; 984 |
| at a weight of 4n, counting batches only until their cover | 23.2; 38.7; 3,243 | | | |
| at n | 23.1; 42.8; 2,838 | 20.1; 54.5; 1,680 | 16.1; 30.0; 1,358 | 15.1; 52.2; 1,183 |
| at n² | 23.0; 35.6; 2,434 | 19.3; 53.0; 1,518 | 16.0; 29.3; 1,311 | |
| at 2n | 22.8; 38.1; 2,243 | 19.6; 54.8; 1,435 | | |
| at 2n, with 512 KiB for a write | 22.6; 34.0; 2,216 | 19.6; 57.3; 1,309 | 15.7; 31.0; 1,123 | |
| at 4n | 21.5; 34.0; 1,878 | 19.0; 52.5; 1,255 | | |

- **A pack that leaves whenever the last one is covered is too eager.** Even at 4n, that made nearly twice the packs under `mix`, and no PUT was quicker for it than by the rules below it.
- The old rule has two stable states, so its own runs differ by a quarter.
- In a model of the queue alone, n² and steeper rules waited longest just where batches take long, as on starved machines. So the rule is linear.
- **3n was chosen,** between the best for `mix` and the best for `live`: a segment of 256 KiB then never waits behind one batch. On 12 cores at 70 MB/s it changes nothing: 36.1 ms starved, against 37.6.

`pack_wait_ms` remains as a bound, so that one stuck batch holds up nobody for long. Values of 64 KB could always be alone in their packs, so the promise on space does not rest on this rule.

## The last holders

With a tenth of the time stolen, about four holders stand still at any moment, and a pack allows for one. [The rule that raises the level](levels-by-lateness.md) saw that, but asked that twice the bytes save 45 ms, and eight times the majority's time.
Most of that time was distance, which makes no byte dear. Cells are the median PUT and the mean cover in ms, starved.

| the price of twice the bytes | 12 cores, 70 MB/s | 32 cores, 400 MB/s | its mean level |
|---|---|---|---|
| as it was | 36.4; 16.6 and 36.1; 16.5 | 52.2; 20.9 | 1.1 |
| 8 majorities without their distance, and no least price, or 20 ms on 12 cores | 33.5; 14.0 | 49.7; 18.1 | 1.8 |
| 4 of those; on 12 cores, 3 with their distance | 30.6; 10.7 | 51.2; 14.6 | 2.9 |
| 1 with its distance | 35.3; 10.3 | | |
| as the second row, and in proportion to a pack's size below 1 MiB | 28.9; 8.5 | 54.8; 13.6 | 3.9 |

Where the bursts fill the processors, the order loses what the cover gains, so the factor of eight stays. Neither `mix` nor 700 MB/s raised a level with the second row.
A least price of 15 ms alone took a set with five servers down and six late to 3.5 times the bytes, in the rule's own test. Links are nearly full in an outage. So the least price is 15 ms times the shares' new size over their old, which is the old price at three times the bytes.
[The price by size](packs-by-size.md) is the next thing to try on separate machines.

## Thrift

[Thrift](calm-loops.md) followed the machine's pressure, which is about 0.25 from 150 to 750 MB/s. Separate machines have as much from their tunnels while they are 60% idle. So they were thrifty, for nothing.

| nine servers, 120 MB/s, 12 cores, with the degree fixed | cores | median PUT | of 4 MiB | GET |
|---|---|---|---|---|
| a degree of 1.5 | 3.8 | 26.8 | 46.8 | 12.9 |
| 1, without the rest of 1 ms | 4.5, 4.5 | 20.4, 21.5 | 40.7, 43.3 | 9.0, 9.8 |
| none | 4.5, 4.8 | 18.8, 18.6 | 37.1, 35.8 | 8.6, 8.9 |
| none, and a second thread is woken before each long job | 4.9, 4.7 | 18.3, 18.3 | 36.1, 36.6 | 8.7, 8.7 |
| 1 without the rest, and that second thread | 4.8, 4.7 | 20.0, 19.3 | 34.8, 35.6 | 9.3, 9.0 |

With 25 servers at 400 MB/s, no thrift took 19.8 cores for 16.3, and no rest 17.7. That run's host stole too much for its times to count.

The part of the processors that is busy does tell these cases apart. It is about 37% on the separate machines, 55% on one machine at 400 MB/s, and over 75% near its limit. So the longer patience now grows from 45 to 60%, and the rest from 60 to 75%.
**That has not run on separate machines.** The second thread was not kept: it gains only beside patience, which a machine with room no longer has.

With a degree of 1.2 and no rest, nine servers at 170 MB/s took 27.0 ms for a PUT. Running urgent tasks first made that 24.9, and looking at the sockets every 0.2 ms as well 23.4, with 5.35 to 5.5 cores each time. Both were kept, the second with the 0.25 ms of a server without thrift.

## The tail

We suspected that fronts' hedges leave large segments at starved gateways. This is `slow-machines --faults starve` at 70 MB/s for 50 s, on 12 cores, with about the new rules for packs and levels.

| the 288 segments of over 1.5 MB | at starved gateways | median; slowest there, ms | at the others | the p99 of 4 MiB, at the client |
|---|---|---|---|---|
| to any server | 36 | 69; 136 | 47; 124 | 126 |
| through two fronts | 2 | 81; 81 | 47; 90 | 95 |

**Two fronts already keep them away,** by their choice and not by hedges: those were 2.4% of the requests, and a twelfth of them won. What is left is at sound gateways, and no hedge can help it.
A second copy must be received, hashed and coded again, and meets the same holders and the same leader. So no judge of slowness was added, and none was found that could go. A hundred fronts learn far more slowly than two, which this does not show.

A PUT of 4 MiB spends 15 ms on its body. By arithmetic, MD5 alone takes 6 of those, and cannot be shared among threads.
