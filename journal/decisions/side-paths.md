# The paths beside the main job

**What holds now.** `benchmarks/side-paths` times them for two builds. None takes more CPU than in `16c6663`. [On an idle machine](../runs/figures-of-level-13.md#the-side-paths), only boto3's PUTs are slower than in `ef3e5266`.

The event loops and the new checks were tuned on 25 servers under `live`, and could have cost other uses. An [earlier comparison](request-path.md#paths-that-nobody-has-tuned) had a hot key 21% dearer.

Both builds ran at the same time on eight cores, at a load average of 100 to 200, once for each pair of columns. These are ratios to `16c6663`, which in the first pair had no huge pages. The second build has [warm blocks](warm-blocks.md) and an early form of [thrift](calm-loops.md).

| | `da1dde4c`: the servers' CPU | median | later: CPU | median | later: ms of CPU for one |
|---|---|---|---|---|---|
| `live` on 3 servers | 0.61 | 1.19 | 0.48 | 1.05 | 13.1 |
| on 5 | 0.72 | 1.46 | 0.51 | 1.27 | 15.6 |
| on 9 | 0.81 | 1.16 | 0.58 | 0.87 | 24.9 |
| signed PUT of 1 MiB | 0.82 | 1.10 | 0.75 | 1.04 | 10.3 |
| PUT over HTTPS | 0.76 | 0.79 | 0.65 | 0.93 | 10.7 |
| GET over HTTPS | 0.84 | 1.10 | 0.59 | 0.78 | 2.0 |
| boto3, checksum in a header | 0.93 | 1.02 | 0.71 | 0.79 | 10.0 |
| boto3, chunked | 0.94 | 1.07 | 0.77 | 1.02 | 9.5 |
| a hot key | 0.59 | 1.55 | 0.61 | 1.58 | 0.28 |
| a playlist, written and read | 0.38 | 0.63 | 0.36 | 0.69 | 2.5 |
| a listing of 1,000 keys | 1.02 | 1.11 | 0.96 | 1.38 | 2.6 |
| an append, with six followers | 0.50 | 1.19 | 0.64 | 1.19 | 2.4 |
| `put` of 64 MiB | 0.92 | 0.97 | 1.00 | 1.04 | 446 |
| `get` of 64 MiB | 0.91 | 1.02 | 1.00 | 0.99 | 106 |
| PUT through `front`, against a direct one | 0.95 | 1.04 | 0.81 | 1.14 | 11.4 |

Huge pages that are touched for the first time probably inflate the CPU of `16c6663` in the second pair.

## The longer medians

The hot key was a millisecond slower in turn too, and we guessed at a timer. It is the crowd: with a real-time priority, which takes the other work out of the way, the order is reversed. These are two runs in turn.

| ms | `16c6663`: CPU | median | later: CPU | median |
|---|---|---|---|---|
| a hot key | 0.92, 0.89 | 1.06, 1.13 | 0.42, 0.33 | 0.70, 0.45 |
| a listing | 3.2, 2.8 | 4.0, 3.5 | 2.4, 1.7 | 5.1, 3.8 |
| an append | 5.1, 4.1 | 3.5, 2.8 | 2.0, 1.6 | 3.7, 2.7 |

So nothing was changed for the hot key. A listing stays 8 to 27% slower for four clients at once, and we have not found why.

## Against `ef3e5266`

A plain build of `7049efb8` ran beside it once, on six cores of a machine with a load average of 210. These are its ratios. One run there cannot show a difference of a tenth.

| | CPU | median | | CPU | median |
|---|---|---|---|---|---|
| `live` on 3 servers | 0.98 | 1.01 | a hot key | 1.06 | 1.05 |
| on 5 | 0.97 | 1.02 | a playlist | 1.00 | 1.04 |
| on 9 | 0.97 | **1.19** | a listing | 0.99 | 1.02 |
| signed PUT | 0.97 | 0.88 | an append, with followers | 0.84 | 0.89 |
| PUT over HTTPS | 0.98 | 1.03 | `put` of 64 MiB | 1.07 | **1.12** |
| GET over HTTPS | 0.96 | 0.94 | `get` of 64 MiB | 1.00 | 1.03 |
| boto3, checksum in a header | 1.08 | 1.06 | PUT through `front` | 1.04 | 0.99 |
| boto3, chunked | 0.99 | 0.96 | | | |

The two in bold were noise: neither came back in [three runs on an idle machine](../runs/figures-of-level-13.md#the-side-paths).
