# Batches of a fixed length

**The question.** A gateway waits up to `pack_wait_ms` for a fuller pack, and the leader up to `round_interval_ms` for a fuller round. Both wait for a quarter of that while the machine's CPU pressure is under 0.2, and for all of it from 0.4.
Can a lower floor take a quarter off the median PUT, and does the pressure tell when the batches must grow again? [One rule](../decisions/batching.md) has since replaced that.

[The patch](../patches/fixed-batches.patch) fixes the part of those times that is used (B), the leader's uncommitted rounds (R, by default 2) and the thrift (T), and lets a record without a pack leave at once (F).
These are single runs of 4 s on an idle machine of 32 processors, with 25 servers 2 ms apart. The pressure and the idle processors were sampled every 250 ms.

| `live` on tmpfs | cores | median PUT; GET, ms | worst p99, ms | pressure: median; in the burst | idle in the burst | packs a second |
|---|---|---|---|---|---|---|
| 400 MB/s, as it is; the machine's first run | 19.6 | 68.6; 21.8 | 228 | 0.29; 0.67 | 3 | 715 |
| as it is | 16.3 | 45.6; 15.9 | 91 | 0.24; 0.48 | 7 | 892 |
| B 0.25 | 17.9 | 39.2; 14.9 | 106 | 0.28; 0.48 | 5 | 1,136 |
| B 0.25, R 4 | 17.9 | 36.9; 14.3 | 82 | 0.26; 0.43 | 6 | 1,139 |
| the same, with a slack of 1 | 18.3 | 37.9; 14.5 | 107 | 0.29; 0.56 | 5 | 1,131 |
| B 0.25, R 4, T 0 | 21.6 | 33.8; 12.3 | 100 | 0.36; 0.66 | 3 | 1,146 |
| B 0.12, R 4, F | 19.2 | 33.3; 14.8 | 127 | 0.27; 0.61 | 3 | 1,357 |
| the same, with T 0 | 22.3 | 31.1; 13.3 | 132 | 0.45; 0.74 | 3 | 1,372 |
| the same, with T 1 | 16.2 | 35.6; 16.3 | 104 | 0.18; 0.31 | 7 | 1,358 |
| B 0.05, R 6, F | 19.3 | 32.5; 15.2 | 121 | 0.25; 0.62 | 4 | 1,471 |
| 550 MB/s, as it is | 18.9 | 63.5; 21.8 | 153 | 0.24; 0.59 | 4 | 863 |
| B 0.12, R 4 | 22.9 | 60.4; 27.5 | 259 | 0.34; 0.74 | 1 | 1,689 |
| 700 MB/s, as it is; the first run at that rate | 27.4 | 393; 76 | 2,490 | 0.74; 0.82 | 0 | 566 |
| B 1, T 1 | 21.5 | 109; 35 | 279 | 0.47; 0.76 | 1 | 687 |
| the same, with R 4 | 21.9 | 113; 37 | 324 | 0.50; 0.78 | 1 | 679 |
| B 0.12, R 4, T 1 | 26.7 | 158; 77 | 844 | 0.80; 0.87 | 0 | 1,828 |

- Short batches reach the aim at 400 MB/s, and full thrift pays for all that they cost.
- **The pressure cannot tell the two cases apart by much.** Short batches at 400 MB/s show more of it than long ones at 550, where short ones miss the limit. So the thresholds must be chosen on the build that ships, after the cost of a byte has come down.

| `live` on disk | median PUT, ms | a sync of shares, ms | bytes to the device for each |
|---|---|---|---|
| 400 MB/s, as it is | 94 | 6.8 | 2.51 |
| a slack of 1 | 81 | 5.8 | 2.33 |
| B 0.12, R 4 | 93 | 7.9 | 2.55 |
| 20 MB/s, as it is, twice | 28.5, 26.6 | 3.4, 3.2 | 4.1, 4.2 |
| B 0.05, R 4, F | 26.8 | 3.2 | 4.2 |
| direct writes | 27.3 | 3.0 | 4.2 |
| segments of 2 MiB | 26.5 | 2.9 | 4.2 |
| both | 26.8 | 3.1 | 4.3 |
| all three | 25.1 | 3.1 | 4.3 |
| a slack of 1 | 26.2 | 2.9 | 4.1 |

At 400 MB/s the first and third runs had a p99 of 3.5 s, and the second of 336 ms. A slack of 1 alone meets the aim of 2.35 bytes, but must not cost the tail beside slow machines.
The idle runs ended before deletes had freed any segment, so they say nothing of reused blocks. That needs a longer warm-up.
