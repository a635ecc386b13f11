# The layered code

**What holds now.** This is the code that ships. A share of level L is 1/(K−L) of its pack, a lower level is a prefix of a higher
one, and any K−L shares of level L rebuild the pack. With 25 servers a pack takes 1.92 times its size while all are up, and 2.00
times with one down. The runs on a cluster below are of an early version, in which the leader did all the coding.

## The problem

The [pruning rule](pruning-rule.md) asks one thing of the code: any K−L shares of level L rebuild
the pack. The baseline met that with whole fragments, and a fragment is too coarse a step. To do
without one server in 25 a share needs to grow by a twelfth, and it doubled. So any slack on a write
sent 3.85 times the pack, and one absent server left 3.69 times on disk, against a promise of 2.5.
The field also ran out of rows just beyond 25 servers.

## The choice

Layer j codes, with threshold K−j, the share of a server that does not exist. `layered.rs` in
`crates/erasure` explains it. The idea is that of staircase codes. A share of level L comes to 1/(K−L)
of the pack, and nothing smaller could rebuild it. The code needs N+F rows, so a set may have up to
171 servers. Layer 0 is the same as before, and so are range reads.

## Bytes

25 servers and a pack of 1 MiB. *Sent* is 25 shares over the pack's length. *Kept* is 25−L shares:
the disk used while L servers stay away.

| level | share, whole | share, layered | sent, whole | sent, layered | kept, whole | kept, layered |
|---|---|---|---|---|---|---|
| 0 | 80,660 | 80,660 | 1.92 | 1.92 | 1.92 | 1.92 |
| 1 | 161,320 | 87,382 | 3.85 | 2.08 | 3.69 | 2.00 |
| 2 | 161,320 | 95,326 | 3.85 | 2.27 | 3.54 | 2.09 |
| 3 | 161,320 | 104,859 | 3.85 | 2.50 | 3.38 | 2.20 |
| 4 | 161,320 | 116,510 | 3.85 | 2.78 | 3.23 | 2.33 |
| 5 | 161,320 | 131,074 | 3.85 | 3.13 | 3.08 | 2.50 |
| 6 | 161,320 | 149,799 | 3.85 | 3.57 | 2.92 | 2.71 |
| 7 | 241,980 | 174,766 | 5.77 | 4.17 | 4.15 | 3.00 |
| 8 | 241,980 | 209,720 | 5.77 | 5.00 | 3.92 | 3.40 |
| 9 | 322,640 | 262,150 | 7.69 | 6.25 | 4.92 | 4.00 |
| 10 | 403,300 | 349,534 | 9.62 | 8.33 | 5.77 | 5.00 |
| 11 | 564,620 | 524,301 | 13.46 | 12.50 | 7.54 | 7.00 |
| 12 | 1,048,580 | 1,048,602 | 25.00 | 25.00 | 13.00 | 13.00 |

Nothing is rounded up beyond a whole byte. A lone 64 KiB pack costs 1.9234 at level 0, which is
0.015% over 25/13, and at level 12 its share has 42 bytes of padding.

## Time

GB of pack a second on one core, as whole / layered. From `examples/speed.rs`, the best of four
alternating runs, on a busy 32-core Xeon VM with GFNI. Packs are warm in the cache, allocation is
included, and glibc was told to keep freed memory (see below). Decoding is from the last K−L rows,
which hold the fewest plain pieces.

| pack | level | `encode` | `encode_row` | `decode` |
|---|---|---|---|---|
| 64 KiB | 0 | 5.6 / 5.6 | 33 / 30 | 5.0 / 5.2 |
| | 1 | 2.0 / 4.0 | 18 / 20 | 4.3 / 3.8 |
| | 2 | 1.9 / 3.5 | 17 / 13 | 4.3 / 3.2 |
| | 3 | 1.9 / 2.9 | 17 / 9.8 | 4.3 / 2.9 |
| | 6 | 1.9 / 1.8 | 17 / 5.0 | 4.3 / 2.2 |
| | 12 | 0.44 / 0.66 | 4.2 / 2.1 | 4.5 / 1.7 |
| 1 MiB | 0 | 5.7 / 5.8 | 42 / 41 | 6.0 / 5.7 |
| | 1 | 1.7 / 4.7 | 22 / 33 | 5.1 / 4.8 |
| | 2 | 1.7 / 4.2 | 22 / 19 | 5.1 / 4.4 |
| | 3 | 1.7 / 3.5 | 22 / 15 | 5.1 / 4.2 |
| | 6 | 1.7 / 2.3 | 21 / 7.8 | 5.1 / 3.5 |
| | 12 | 0.38 / 0.61 | 4.4 / 2.5 | 5.4 / 2.2 |

At the levels that ordinary writes use, 1 to 3, encoding is 1.5 to 2.7 times as fast, because there
is less to produce. The price is paid in repair and in degraded reads: one row needs every stand-in
computed first, and decoding works through every layer.

Larger sets, with 1 MiB at level 2, encode at 2.5 GB/s (51 servers) and 1.4 GB/s (101). Small packs
suit them badly: 101 servers decode 64 KiB at 0.6 GB/s at level 2, and 0.1 GB/s at level 50.

## On a running cluster

The whole-fragment code is commit `d21590e`. It was compared with that commit plus the layered code
and nothing else: in both the leader codes, and the slack is 2.

25 servers ran on a quiet 32-core machine, over loopback, with one ext4 disk and fsync on. Each case
had a fresh cluster and the same open-loop traffic, about 87 MB/s and 610 MB in all:

    shardwright bench put --size 64K-1M --rate 250 --warmup 1 --duration 6 --sample 0 --keep

With 12 down the rate was 60 a second (144 MB). Servers that are *down* are followers, killed 2 s
before the load. *Jittery* means that three random followers were stopped for 20 to 60 ms, again and
again, 50 ms apart. Each figure is the median of three alternating runs, as **whole / layered**. No
request failed.

### Bytes, for each byte of value

| servers | sent | written | disk at the load's end | disk once settled |
|---|---|---|---|---|
| all up | 4.72 / 3.21 | 6.54 / 5.25 | 3.87 / 2.30 | 1.94 / 1.94 |
| 1 down | 4.56 / 3.32 | 6.38 / 5.34 | 3.71 / 2.42 | 3.71 / 2.02 |
| 3 down | 4.25 / 3.65 | 5.94 / 5.80 | 3.41 / 2.77 | 3.41 / 2.22 |
| 6 down | 5.16 / 4.61 | 7.99 / 7.29 | 4.41 / 3.83 | 2.94 / 2.74 |
| 12 down | 13.02 / 13.01 | 14.38 / 14.40 | 13.05 / 13.06 | 13.05 / 13.06 |
| jittery | 4.72 / 3.24 | 5.96 / 4.57 | 3.87 / 2.32 | 1.94 / 1.94 |

*Sent* is the loopback counter during the load, less the values that the clients sent. It includes
headers, Raft, and the forwarding of each value to the leader (about 0.96). *Written* is the servers'
`write_bytes` in `/proc/PID/io` until `status` said settled, which it did within about 3 s of the
load's end in every case. *Disk* is the allocated bytes of all data directories. Between runs, sent
and disk varied by at most 0.05, and written by at most 0.2.

### Time

| servers | write p50, ms | write p99, ms (range) | CPU seconds a GB, all servers | the leader's part |
|---|---|---|---|---|
| all up | 24 / 15 | 45 (44–67) / 26 (22–30) | 93 / 82 | 16.3 / 12.6 |
| 1 down | 20 / 15 | 33 (30–37) / 24 (23–30) | 88 / 83 | 15.3 / 13.1 |
| 3 down | 17 / 17 | 29 (28–31) / 30 (29–34) | 82 / 82 | 14.2 / 13.9 |
| 6 down | 19 / 16 | 36 (28–40) / 33 (23–45) | 76 / 76 | 15.1 / 14.6 |
| 12 down | 15 / 18 | 120 (87–256) / 287 (274–301) | 102 / 118 | 28.4 / 31.1 |
| jittery | 29 / 25 | 80 (73–97) / 72 (71–77) | 77 / 78 | 13.5 / 12.4 |

CPU varied by up to 12% between runs (21% with 12 down), so only the gains with all up and with one
down are outside the noise. At saturation the gap is wider: with all up, the layered code takes
5,901 writes/s of 64 KiB against 3,803, and 500 MB/s of 1 MiB values against 300
([the baseline](../runs/baseline.md) has the runs).

### What it shows

**The layered code stays.** With one or three servers down it settles at 2.02 and 2.22 times the
values, where whole fragments break the promise of 2.5 at 3.71 and 3.41. With all up it sends a third
less, and its p99 is 26 ms against 45. The settled figures are the *kept* column above, plus at most
0.06 for everything else on the disk.

- **The gain in speed fades as servers go down.** From three down there is none to be seen. Writes
  then go out at level 5, and a whole fragment wastes little there.
- **With 12 down it was worse:** the same bytes, and a p99 over the 250 ms limit in all three runs,
  against one of three. That p99 is about the fourth slowest of 360 writes, and those runs alone had
  retries (48–64 against 33–52). The cause was not found.
- **With six down neither code is under 2.5.** No code could be: 19 shares of a seventh are 2.71.
- **Pruning freed nothing during these 7 s of load.** Disk at the load's end is all that was sent. So
  the slack is paid on disk for a while too, and with three down the layered code stood at 2.77
  until it settled. These runs are too short to show how far pruning lags under a long load.
- **Jitter cost latency, not bytes.** Neither code sent measurably more. Clients also write through
  the stopped servers, so that p99 includes the pauses themselves.
- **Far more is written than is sent to the store:** with all up, 5.25 for 2.28 of shares. The excess
  is about the same for both codes. Partly filled pages written again at each fsync would explain
  it, but that was not measured.

## What mattered on the way

- **The kernel's leftovers.** `rusty_erasure` does the last bytes of a piece, under 32 of them, one
  at a time. That held a 64 KiB pack to 1.5 GB/s. Padding would have cured it at a cost in disk.
  Running one more vector that overlaps the previous one costs none, and gave 4.7.
- **Four outputs a pass.** Left alone, the library computes eight. With 1 MiB at level 0, passes of
  2, 4, 6 and 8 gave 5.7, 5.8, 4.9 and 5.2 GB/s.
- **No matrix is inverted.** The layered code needs decoding weights for each layer, so they come
  from Lagrange's formula. Working it in logarithms took level 2 at 64 KiB from 2.9 to 3.2 GB/s.
- **The top layer is a copy.** Its threshold is 1, so all servers can take the same buffer. That
  took level 12 from 0.31 to 0.61 GB/s with 1 MiB, and nearly halves the memory.
- **The allocator.** By default glibc returns large freed buffers to the kernel, and the next pack
  faults them in again. Layered levels 0 to 3 were not affected in this benchmark. Level 12 falls to
  0.26 GB/s (whole: 0.18), and the copied top layer then gains nothing. The table was made with
  `MALLOC_TRIM_THRESHOLD_=1000000000 MALLOC_MMAP_THRESHOLD_=33554432`.

Not settled: working in 16 KiB strips made no clear difference up to 1 MiB, and was not measured on
the larger packs that it is meant for. Outputs are zeroed once before they are written, because the
kernels take initialised slices and this crate has no unsafe code.
