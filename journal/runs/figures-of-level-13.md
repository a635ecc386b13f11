# The figures of the release with level 13

**What holds now.** These are the runs behind [Performance](../../docs/performance.md), which has the method. No answer was wrong in any of them.

## The final runs

`benchmarks/targets` ran on two machines of Zen 3, with the product of `dfce10af` (new) and `ef3e5266` (old). Fixes that landed later, some of them in `front`, were not measured.

The first machine had the main job. Its host made the processors wait for 379 s in the first old run, and for 4 to 24 s in the others. A cell has the worst p99 in ms, and the core-seconds a GB.

| | `live` 800 | 750 | 700 | `mix`, in order: rate and p99 | 400, 2 ms apart |
|---|---|---|---|---|---|
| old | 8,520; 42.2 | 385; 33.0 | 399; 33.1 | 8,000: 2,900; 7,000: 2,212; 6,000: 1,663 | 133; 41.3 |
| new | 457; 28.8 | 326; 28.3 | 344; 27.2 | 9,000: 598; 8,000: 219; 9,000: 393 | 100; 39.1 |
| old | 455; 32.1 | 469; 33.0 | 311; 30.9 | 8,000: 354; 7,000: 186; 8,000: 266 | 88; 37.3 |
| new | 266; 24.9 | 251; 25.0 | 214; 25.7 | 9,000: 245; 10,000: 494; 9,000: 295 | 80; 38.5 |
| old | 358; 30.3 | 315; 30.1 | 274; 30.0 | 8,000: 229; 9,000: 1,098; 8,000: 299 | 101; 39.1 |
| new | 295; 25.4 | 262; 26.2 | 222; 26.6 | 9,000: 243; 10,000: 635; 9,000: 268 | 125; 38.7 |

The second machine had the other rows. Its host made the processors wait for 157, 449, 2,000, 653, 41 and 12 s, old and new in turn. In the second pair it took up to 17 processors, and nine requests of the new build then failed with no fault injected.

- The old build's idle put on disk took 28.9, 126 and 26.1 ms there, and its get 5.2, 28 and 4.9. It missed 650 MB/s in both runs that reached that row, with p99s of 3,244 and 541 ms.
- A return was watched for 28 s. The new build's repair had not ended by then in any run, so the aim of 80 s was not checked.
- Values written since five failed cost 1.05 to 1.08 bytes for each, against 3.53 to 3.81.
- The flood ran alone, and attempts timed out 2,101, 3,107 and 2,457 times. Its peak of 420 was assumed. Measured beside other loads, it was 342, 376 and 370, and the old build's 382, 342 and 370.
- Without TLS a front took 1.07, 1.15 and 0.96 core-seconds a GB for gets, and 1.76, 3.96 and 1.72 for puts.

Our limits of time cut off the flood by boto3, the old build behind links and on the device, and two of its idle runs on the first machine. The row `quarters` was left out.

## SeaweedFS and the first working version

They ran on 32 processors of Zen 3 (family 25, model 1, without AVX-512), under the load generator of `f2a1a64e`, which both took unchanged.
Each trial had a new cluster, 6 s of warm-up and 6 s measured. A run had three trials, or two of `mix`, and began at the highest rate that the run before had held.
In the first run the host made the processors wait for 80 s in all, and in the others for 13 and 11 s.

A cell has the rate offered, and in brackets the worst p99 in ms. Rates in bold were held.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| SeaweedFS 4.18, `live`, synced on disk | **94** (122), **119** (143), 150 (684) | **119** (185), **137** (191), 158 (289) | **137** (174), **158** (227), 182 (281) |
| on tmpfs | **250** (166), 316 (297), 400 (6,750) | **250** (169), **288** (205), **331** (238) | **288** (179), **309** (249), 331 (258) |
| `mix` on tmpfs | 2,500 (6,160), 4,000 (12,190) | **1,562** (19), **1,796** (22) | **1,796** (23), **2,065** (33) |
| `d21590e`, `live` on tmpfs | **70** (89), **89** (190), 112 (266) | **89** (112), **102** (141), **117** (196) | **117** (206), 126 (274), 135 (274) |
| `ef3e5266`, likewise | 700 (272) | **700** (188) | **700** (183) |
| `f2a1a64e`, likewise | out of time | **700** (182) | **700** (207) |

At 700 MB/s, `ef3e5266` took 30.4, 28.2 and 28.1 core-seconds a GB, and `f2a1a64e` 25.0 and 25.8.
At the highest rate that it held on disk, SeaweedFS's median put took 20, 23 and 23 ms, and its median get 2.8, 3.1 and 3.1. On tmpfs those took 20, 23 and 22, and 3.7, 4.3 and 4.1.
Those of `d21590e` took 21, 21 and 22, and 7.0, 7.6 and 8.0. [Its first runs](baseline.md) held only 59 to 70 MB/s, on another machine and under its own generator.

## Bytes written to the device

This is `write-stages --delay 0 --rate 400 --duration 8` on that machine's disk.

| | `ef3e5266` | `f2a1a64e` |
|---|---|---|
| bytes for each byte offered | 2.58, 2.35, 2.56 | 2.40, 2.37, 2.38 |
| worst p99, ms | 1,483, 3,342, 4,391 | 201, 2,916, 3,244 |
| MB/s that the device took just afterwards | 217, 263, 258 | 382, 231, 267 |

The device could not keep up with about 1,000 MB/s, so five of the six runs fell behind. A run that falls behind within the measured time reads too low, as the 2.35 probably does.
`benchmarks/targets` divides all the bytes of a run by those stored in its measured time instead, which can read too high. For `dfce10af` that gave 2.67, 3.02 and 3.00, with p99s near 3 s. The two methods cannot be compared, and the rate must be lower for either to be trusted.

## The side paths

This is `benchmarks/side-paths`, three times on that machine, with `ef3e5266` (old) and `f2a1a64e` (new) running at the same time. Times are in ms, and ratios are of the medians.

| | the servers' CPU: old | new | ratio | median: old | new | ratio |
|---|---|---|---|---|---|---|
| `set-3` | 12.5, 10.6, 10.5 | 11.2, 9.31, 9.52 | 0.90 | 14.4, 12.7, 12.9 | 12.4, 10.9, 11.4 | 0.88 |
| `set-5` | 16.9, 14.4, 14 | 15, 13, 12.5 | 0.91 | 12.7, 10.5, 10.6 | 10.9, 9.73, 9.28 | 0.92 |
| `set-9` | 26.2, 22.7, 22.9 | 23.5, 20.3, 20.4 | 0.89 | 11.7, 10, 9.41 | 10.2, 8.57, 10 | 1.00 |
| `signed` | 11.2, 9.34, 9.6 | 10.2, 8.7, 9.1 | 0.95 | 11.1, 9.73, 10.8 | 10.8, 9.79, 9.86 | 0.92 |
| `https-put` | 11.2, 9.19, 9.9 | 10.3, 8.65, 9.35 | 0.94 | 11.1, 9.66, 9.92 | 10.1, 9.02, 9.28 | 0.94 |
| `https-get` | 2.41, 2.12, 2.13 | 2.2, 1.97, 1.98 | 0.93 | 3.18, 2.91, 2.88 | 3.13, 2.75, 2.64 | 0.95 |
| `hot-key` | 0.419, 0.408, 0.411 | 0.381, 0.358, 0.363 | 0.88 | 0.975, 0.891, 0.975 | 0.863, 0.783, 0.823 | 0.84 |
| `playlist` | 3.15, 2.51, 2.39 | 2.78, 2.15, 2.14 | 0.86 | 3.6, 2.88, 2.68 | 3.37, 2.67, 2.5 | 0.93 |
| `listing` | 2.9, 2.31, 2.2 | 2.6, 1.97, 1.99 | 0.86 | 6.19, 5.39, 5.33 | 6.06, 4.67, 4.86 | 0.90 |
| `log` | 1.99, 2.05, 2.07 | 1.75, 1.62, 1.51 | 0.79 | 3.4, 3.23, 3.15 | 3.25, 3.04, 2.99 | 0.94 |
| `cli-put` | 488, 465, 446 | 466, 436, 424 | 0.94 | 333, 325, 320 | 334, 319, 323 | 0.99 |
| `cli-get` | 186, 190, 181 | 176, 169, 165 | 0.91 | 108, 106, 101 | 105, 102, 104 | 0.98 |
| `front` | 11.1, 10, 9.85 | 10.5, 9.35, 9.3 | 0.93 | 11.1, 10.4, 10.2 | 10.8, 9.87, 10 | 0.97 |
| `sdk` | 9.5, 8.5, 8.55 | 9.3, 8.55, 8.4 | 1.00 | 23.7, 19.9, 19.5 | 28.6, 25.3, 22.9 | 1.27 |
| `sdk-chunked` | 9.85, 9, 9.05 | 9.8, 9, 9.2 | 1.02 | 29.5, 26.4, 26.3 | 29.6, 27.9, 29.4 | 1.12 |

**boto3's PUTs are slower in all three runs, and the cause has not been found.** That row has four threads, which send 1 MiB each to one server of three.
The guess is that one busy gateway on an idle machine now counts as loaded and gathers its packs for longer, since [the rule](../decisions/batching.md) goes by a server's own lateness and no longer by its machine's pressure.
On four crowded cores the builds did not differ in 14 pairs of runs, and `pack_wait_ms=0` took about 2 ms off the wait for an answer but nothing off the whole. With one thread the new build was faster in three of three.

With `dfce10af`, only three rows ran again. The ratios of their medians were 1.10, 1.07 and 1.21 for `sdk`, 1.02, 1.05 and 1.02 for `sdk-chunked`, and 0.91, 0.94 and 0.89 for the new row `copy`.
