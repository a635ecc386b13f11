# What a GB costs in the bursts

**What holds now.** On one machine, the rate that `live` holds is set by what a GB costs while every processor is busy. `benchmarks/bursts` measures that. Four changes lowered it:
[a profile-guided build](profile-guided-build.md), [another cipher](cipher.md), more patient loops under pressure, and cheaper digests. The aims were 1.3 times the rate of `live`, 20 CPU-seconds a GB (s/GB) at 800 MB/s, and 1.7 times the rate of `mix`. **All three were missed.**

Unless it says otherwise, each figure is of 25 servers and the generator on a virtual machine of 32 Zen 3 processors that ran nothing else, on tmpfs. No answer was wrong.

## The problem

[Saving a fifth of the CPU](calm-loops.md) had not raised the rate. At 650 MB/s, nine processors are idle on average, but under two in the busiest 400 ms. The savings had fallen between the bursts, since batches are full in a burst anyway.

## Why `mix` held 7,000, where the manual said 9,000

We suspected the loss of huge pages, and the features added since. So `336eed51`, which had once held 9,000 with a p99 of 135 ms, ran in turn with `ef3e5266`. These are three runs of 6 s at 9,000 writes a second. None held.

| | s/GB | the PUT's p99, ms |
|---|---|---|
| `336eed51`, with huge pages as it came | 51.9, 49.8, 46.2 | 1,696; 1,270; 1,221 |
| the same without | 48.5, 59.7, 49.0 | 709; 2,834; 1,057 |
| `ef3e5266` | 50.2, 60.3, 48.1 | 803; 1,827; 565 |
| the same with huge pages | 47.4, 48.4, 45.4 | 502; 827; 305 |

**The old build does not hold 9,000 here either, so the difference is the machine.** Nobody had noted the processor of the earlier runs. We guess that it was Zen 4, which these machines sometimes have under the same name. The benchmarks now print the model.
`ef3e5266` held 7,000 in two runs. Its second run was disturbed throughout, for a reason that we did not find, and missed that too.

## Each switch by itself

One plain build with `ring` had [these switches](../patches/cost-in-the-bursts.patch), which changed every 2 s under one load. Each row has three periods, so a difference under 2 s/GB says little. Cells are s/GB, and the PUT's median and p99 in ms.

| | `mix`, 7,000 | `live`, 680 MB/s |
|---|---|---|
| none | 52.2; 83, 299 | 28.6; 63, 232 |
| **a further thread only after 10 ms** | **44.6; 47, 93** | 29.1; 75, 203 |
| an idle loop looks at its sockets every 2 ms | 52.3; 101, 470 | 28.5; 68, 224 |
| disk work that never sleeps stays on the loop for 5 ms | 55.1; 114, 386 | 29.7; 65, 237 |
| frames under 16 KiB use the ordering connection | 54.8; 112, 608 | 29.4; 64, 267 |
| all frames of writes and reads use it | 48.6; 55, 203 | 29.6; 66, 263 |
| none of them uses it | 53.6; 82, 300 | 28.8; 62, 249 |
| hedges and stragglers after 150 ms | 52.2; 73, 315 | 30.2; 76, 276 |
| gateways never refuse a read of a new value | 54.7; 136, 589 | 29.9; 72, 232 |
| a pool of large buffers, and parity not zeroed | 50.7; 57, 708 | 28.4; 57, 213 |
| a pack every 40 ms | 53.7; 89, 286 | 27.5; 65, 208 |
| `SCHED_BATCH` | 50.5; 60, 556 | 28.8; 62, 254 |
| a CRC with 256-bit vectors | | 28.6; 60, 225 |
| most of these together, and rarer checkpoints | 42.5; 54, 142 | 25.3; 69, 201 |

Only the patience stands out, and it lengthens the median of `live`. So it comes only under pressure: as that goes from 0.2 to 0.4, the patience goes from 4 to 10 ms. A server that needs two cores still gets none, whereas the switch held for all.
**That form was not timed by itself, and the plain build's `mix`, below, suggests that it gains less than the switch did.**

One connection for each peer is the next best. It was left out because pings would wait behind shares on a slow link that has not been measured yet.

## The budget

These are s/GB, from one profile each of that plain build, before the requests' path was rewritten.

| | `live`, 700 MB/s | `mix`, 7,000 |
|---|---|---|
| TCP in the kernel | 6.5 | 9.1 |
| the rest of the kernel | 2.5 | 3.7 |
| copies and zeroing | 2.2 | 2.9 |
| the cipher | 2.0 | 2.2 |
| MD5; CRC; BLAKE3 | 1.5; 1.3; 0.6 | 1.5; 1.2; 0.8 |
| coding and fingerprints | 1.2 | 1.0 |
| applying, and the planner | 1.5 | 3.3 |
| digests, flushes and compaction | 0.9 | 2.5 |
| links, RPC and loops | 2.4 | 4.1 |
| HTTP and S3 | 1.9 | 6.3 |
| gateway and reader | 1.5 | 4.0 |
| holder and Raft | 1.5 | 2.1 |
| **all** | **27.5** | **44.7** |

- **Digests** took 4.5% of `mix`. They gave BLAKE3 a few bytes at a time, which it hashes without vectors, and spent 1.2 points on decoding rows that they then hashed as they were. Both are mended, and the digests are the same. The gain was not measured by itself.
  A pause between whole passes would save more, but fewer short-lived rows would be compared.
- **Young rows in memory** were not built. All lookups in tables are 1.8% of `mix`. Its rows live for 6 s and so outlast up to three memtables, each of which every new key would have to miss.
- **One pass over each tile, and sums joined from the seals,** were not built. Coding, sealing and checking together are 3% of `mix`. In a profile of `live` on Zen 4, the sum that could be joined was a thirtieth of them.
- **Fewer and larger appends** were not built. Writing files is 1 s/GB, of which half is the copy.

## The result

`ef3e5266` ran in turn with this work, which included the new path for requests, three times for 4 s. The host withheld up to two processors from `ef3e5266` under `live`, and up to 0.6 from the others, **which flatters the gain.** On a quieter host `ef3e5266` held 650 MB/s at 30.5 and 31.2 s/GB.

| build | load | held, of three | s/GB | the worst class's p99, ms |
|---|---|---|---|---|
| `ef3e5266` | `live`, 650 | 0 | 39.1, 32.9, 32.7 | 938, 317, 272 |
| | `live`, 800 | 0 | 43.0, 32.9, 33.1 | 4,686; 999; 1,106 |
| | `mix`, 7,000 | 2 | 61.5, 52.7, 53.7 | 586, 138, 156 |
| plain | `live`, 800 | 0 | 34.3, 30.5, 31.4 | 1,049; 664; 778 |
| | `mix`, 9,000 | 0 | 48.3, 47.9, 46.3 | 766, 758, 432 |
| with a profile | `live`, 750 | 1 | 27.5, 26.2, 26.2 | 342, 432, 243 |
| | `live`, 850 | 0 | 24.9, 23.9, 24.0 | 410, 418, 424 |
| | `mix`, 10,500 | 1 | 36.2, 35.9, 35.7 | 299, 274, 216 |

At 400 MB/s, with servers 2 ms apart, the plain build's median PUT took 44 to 46 ms against 49 to 50, and its median GET 15.8 to 16.5 against 16.9 to 17.2.

## The budget, with the new path for requests

`benchmarks/budget` took these, in s/GB, once, of a plain build. It charges the function that was running, so library code counts by itself. The host was busier than usual, and the totals are a tenth above other runs'.

| | `live`, 700 MB/s | `mix`, 7,000 |
|---|---|---|
| TCP: sending; delivery on loopback; receiving | 3.7; 2.1; 1.9 | 4.1; 3.5; 2.6 |
| the rest of the kernel: files and other; faults; waiting | 2.4; 0.5; 0.6 | 3.2; 0.2; 1.0 |
| copies and zeroing | 3.0 | 3.9 |
| the cipher | 2.1 | 2.2 |
| MD5; CRC; BLAKE3; coding | 1.4; 1.7; 0.5; 0.9 | 1.6; 1.6; 0.4; 0.9 |
| index and Raft | 2.9 | 5.5 |
| links and RPC; loops and futures | 1.2; 1.9 | 2.0; 3.5 |
| HTTP and S3; gateway, reader and holder | 1.2; 0.5 | 3.6; 0.9 |
| the allocator; other library code | 0.9; 3.7 | 1.9; 7.9 |
| **the servers** | **33.0** | **50.6** |
| the generator | 4.2 | 9.4 |

**Code that touches no value's bytes is 37% of `live` and half of `mix`,** and no module of it reaches 2%. It waits for memory. Only [huge pages](huge-pages.md) and [a profile](profile-guided-build.md) speed all of it at once.

A profile of nine servers on Ice Lake shows why the copies were left. These are % of the servers' time under `live`, and under `mix`.

| copy | | why it stays |
|---|---|---|
| into a record that is to be encrypted | 2.3; 1.2 | It is [gone with AVX-512](cipher.md). |
| from a decrypted record into its frame | 2.4; 1.6 | Most of it is the wait for cold memory, which the kernel's copy would then have. |
| a body into its pack | 0.5; 0.3 | The same. |
| joining values, and interleaving them | 0.4; 0.7 | |
| zeroing, mostly of parity | 0.5; 0.4 | It needs `unsafe` code. |
| futures of requests | 0.5; 1.4 | They are spread over ten places. |

There a write of `mix` cost 51 packets with its reads, half of them to and from clients. A third were bare acknowledgements. Each pair of servers sent a small message every 9 ms and a large one as often, so one connection could join few of them. It was not built.

## The tail of large reads was the client's

`hyper` hands over one piece of a body at a time, from the connection's task to the reader's. So 4 MiB waited about 30 times behind everything else that a busy thread of the generator had to do.
The reader now polls the connection itself (`client/src/driver.rs`). All of our commands share that client. **This makes no server faster,** so compare servers with one generator.

These are `live` at 750 MB/s, three runs of 6 s in turn, with nothing deleted. Each row below the second adds one thing to that. The host was busiest during each first run.

| | s/GB | p99 of a PUT, ms | of a GET | of a GET of 4 MiB |
|---|---|---|---|---|
| before | 31.6, 28.2, 29.0 | 383, 289, 328 | 365, 243, 258 | 700, 410, 492 |
| **the reader polls** | 31.0, 28.8, 28.6 | 387, 297, 322 | 246, 184, 188 | **254, 179, 189** |
| Reno in place of BBR | 31.4, 28.5, 28.6 | 379, 305, 319 | 246, 186, 190 | 248, 194, 195 |
| every socket starts with buffers of 4 MiB | 30.0, 28.3, 27.9 | 336, 287, 297 | 208, 164, 198 | 204, 171, 182 |
| an upload yields after 1 MiB, not 256 KiB | 31.7, 27.6, 26.4 | 399, 270, 220 | 268, 139, 108 | 279, 154, 117 |
| huge pages from the first touch | 27.3, 26.8, 25.9 | 230, 272, 225 | 121, 167, 126 | 119, 167, 144 |

We had suspected BBR's pacing, and closed windows. The larger buffers cut those from 13,000 in a run to 70, and saved only 2%. They remain the operator's choice (`tcp_rmem`), since a program that sets them loses the kernel's tuning.

Uploads have since been given [the longer turns](batching.md#what-lengthens-the-tail-at-400-mbs).

## Left to try

- Patience for the busiest servers too, and one connection for each peer on links that are known to be fast.
- Hashing a pack's values together, for MD5.
