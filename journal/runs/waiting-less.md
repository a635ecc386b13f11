# What shorter waits gain on one machine, and cost

**The question.** [Packs](../decisions/packs-in-flight.md) and [rounds](../decisions/rounds-in-flight.md) now follow what is in flight. Does a PUT at 400 MB/s take 22 ms and a GET 9, with no more than a tenth more processor time?

`f2a1a64e` and `926ee07f` ran `benchmarks/write-stages --dir /dev/shm --duration 8` in turn, three times each. There were 25 servers on an idle machine of 32 processors, and each build was its own generator.
No request failed, and no answer was wrong. The profile that guides the build had not been renewed. The old build's first two loads were the machine's first, and are far worse than its others. Times are in ms.

| | `f2a1a64e` | `926ee07f` |
|---|---|---|
| **`live`, 400 MB/s, 2 ms apart:** median PUT | 29.7, 29.3, 30.7 | 26.0, 25.9, 26.0 |
| of 4 MiB | 52, 53, 54 | 41, 41, 42 |
| median GET | 13.2, 13.2, 13.4 | 8.7, 8.6, 8.6 |
| the worst class's p99 | 102, 88, 92 | 67, 87, 70 |
| mean cover; order | 8.5; 16.2 | 8.1; 11.1 |
| the servers' cores | 16.1, 15.9, 16.5 | 17.5, 17.6, 17.8 |
| **the same, with `--fault starve`:** median PUT | 78, 73, 73 | 41, 42, 42 |
| of 4 MiB | 82, 81, 81 | 61, 58, 59 |
| median GET | 26, 24, 23 | 13, 13, 13 |
| the PUT's p99 | 162, 154, 154 | 105, 105, 101 |
| the worst class's p99 | 162, 154, 155 | 168, 141, 105 |
| mean cover; order | 20.0; 25.5 | 16.0; 15.5 |
| cores | 12.9, 13.2, 13.3 | 16.6, 16.7, 16.6 |
| **`live`, 700 MB/s, no delay:** median PUT | 100, 59, 68 | 46, 42, 44 |
| median GET | 29, 18, 21 | 13, 12, 12 |
| the worst class's p99 | 647, 180, 293 | 215, 216, 226 |
| mean cover; order | 14.5; 22.7 | 17.2; 10.1 |
| packs a second | 949, 1,068, 1,041 | 1,470, 1,500, 1,497 |
| cores | 20.9, 18.0, 19.0 | **23.9, 23.7, 23.8** |
| **`mix`, 7,000 writes a second, no delay:** median PUT | 274, 44, 36 | 42, 37, 41 |
| median GET | 153, 17, 14 | 16, 13, 15 |
| the worst class's p99 | 467, 173, 125 | 164, 118, 127 |
| mean cover; order | 8.9; 20.7 | 15.6; 10.4 |
| packs a second | 523, 1,443, 1,834 | 1,978, 2,152, 2,006 |
| cores | 26.4, 21.2, 21.5 | **25.6, 25.4, 25.5** |

Covers and orders are the medians of the three runs.

## What stands in the way

- **A PUT takes 26 ms, and not 22.** Its cover and its order are 19 of those, where their trips need 6. By subtraction, its body and its wait for a pack take the other 7. The servers and their generator fill most of the processors in a burst, so each hop queues.
  A playlist takes as long as a segment, since it waits for company. A lower `writes_per_batch_in_flight` would shorten that, for more processor time.
- **Processor time is within a tenth only at 400 MB/s.** It is 19% more under `mix`, 25% more at 700 MB/s, and 26% more while starved. The highest rate was not searched for, and may have fallen.
  A rule for packs like this one cost [about 3% by itself](../decisions/packs-in-flight.md#when-a-pack-leaves) at those loads. The rest was not told apart. We suspect that there are far more rounds when servers are not apart, and that a thrifty loop now looks at its sockets four to ten times as often.
  The next try is to lengthen both again as the machine's processors fill, which `loops/src/crowding.rs` measures.
- **Starved, a cover still takes twice as long.** A price of bytes that follows a pack's size shortened it, but [gained nothing on full processors](../decisions/packs-in-flight.md#the-last-holders).

Nothing here ran on disks, or on separate machines.

## With rounds spaced again

`f2a1a64e` and `483324c0` ran in turn on such a machine, three times each, for 12 s a load. The profile had not been renewed. No answer was wrong.
**The machine's host starved the first run of both builds,** so its times in seconds mean nothing, and only there did requests fail: 5,109 with `f2a1a64e`. It disturbed that build's third run too.
With a delay, the new build gains about 4% of processor time and 0.3 ms a trip from [how it keeps that delay](where-the-processors-went.md).

| load | build | median PUT | median GET | the PUTs' worst p99 | cores | held |
|---|---|---|---|---|---|---|
| `live` 400, 2 ms apart | `f2a1a64e` | 30, 35, 41 | 13, 15, 17 | 96, 107, 137 | 16.1, 15.7, 16.3 | 3 |
| | `483324c0` | 29, 27, 28 | 11, 10, 10 | 87, 69, 75 | 16.2, 15.6, 16.1 | 3 |
| the same, starved | `f2a1a64e` | 79, 88, 104 | 25, 29, 34 | 171, 170, 266 | 12.8, 12.6, 14.4 | 2 |
| | `483324c0` | 47, 43, 43 | 15, 15, 14 | 147, 142, 127 | 15.5, 15.2, 15.2 | 3 |
| `live` 700 | `f2a1a64e` | 7,799, 75, 99 | 3,441, 23, 31 | 11,928, 268, 270 | 18.0, 18.5, 19.2 | 0 |
| | `483324c0` | 4,882, 42, 34 | 4,588, 13, 10 | 9,372, 264, 188 | 14.6, 21.2, 20.5 | 1 |
| `live` 800 | `f2a1a64e` | 5,603, 82, 171 | 4,948, 26, 57 | 10,093, 272, 418 | 16.9, 19.6, 22.3 | 0 |
| | `483324c0` | 5,767, 78, 91 | 5,636, 26, 31 | 9,372, 319, 358 | 16.5, 23.2, 23.5 | 0 |
| `mix` 7,000 | `f2a1a64e` | 5,046, 36, 36 | 4,620, 14, 14 | 6,095, 148, 143 | 15.1, 20.3, 20.4 | 2 |
| | `483324c0` | 5,112, 35, 34 | 4,817, 15, 14 | 7,111, 186, 170 | 15.6, **24.2, 24.1** | 2 |
| `mix` 9,600 | `f2a1a64e` | 205, 475, 123 | 126, 397, 51 | 655, 823, 258 | 23.5, 24.2, 23.9 | 0 |
| | `483324c0` | 422, 541, 565 | 358, 459, 455 | 1,171, 1,303, 1,516 | 25.9, 26.8, 26.9 | 0 |

**`mix` still takes 19% more processor time, and its peak is lower:** at 9,600 it stored a median of 8,784 a second, against 9,347. With `writes_per_batch_in_flight=18` it stored 9,170, so [packs now grow on full processors](../decisions/packs-by-size.md).

## With larger packs on full processors

`6c205d65` ran in the same way, on a quiet host. No request failed, and no answer was wrong. Cores are the median of the three runs.

| load | build | median PUT | the PUTs' worst p99 | cores | held |
|---|---|---|---|---|---|
| `live` 400, 2 ms apart | `f2a1a64e` | 30.3, 29.7, 29.6 | 102, 97, 88 | 15.5 | 3 |
| | `6c205d65` | 26.2, 24.6, 26.4 | 87, 63, 78 | 16.0 | 3 |
| the same, starved | `f2a1a64e` | 82, 77, 78 | 173, 164, 160 | 12.0 | 3 |
| | `6c205d65` | 41, 42, 42 | 148, 156, 146 | **15.4** | 3 |
| `live` 700 | `f2a1a64e` | 627, 49, 60 | 2,359, 179, 207 | 18.1 | 2 |
| | `6c205d65` | 39, 31, 38 | 317, 194, 260 | **20.9** | **1** |
| `live` 800 | `f2a1a64e` | 89, 82, 106 | 309, 301, 424 | 20.2 | 0 |
| | `6c205d65` | 54, 51, 76 | 283, 287, 375 | 22.1 | 0 |
| `mix` 7,000 | `f2a1a64e` | 35, 43, 39 | 127, 155, 154 | 20.9 | 3 |
| | `6c205d65` | 26, 25, 25 | 144, 124, 127 | 22.5 | 3 |
| `mix` 9,600 | `f2a1a64e` | 100, 166, 92 | 247, 389, 245 | 23.8 | 2 |
| | `6c205d65` | 195, 51, 98 | 496, 221, 309 | 25.5 | **1** |

`mix` is now within a tenth, and stores as much at 9,600: a median of 9,503 a second, against 9,520. `live` at 700 takes 15% more, and held its limits less often. The profile is still stale.
