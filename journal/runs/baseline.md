# The baseline

**What holds now.** These figures are of the first working version, and no longer describe the system. Since then
[any server codes its own clients' writes](../decisions/who-disperses.md), and [the layered code](../decisions/layered-code.md) has replaced whole
fragments. [Performance](../../docs/performance.md) has the current figures.

Commit `d21590e`: the leader codes every pack with the whole-fragment code, and every server prunes.
Later versions are compared with these figures, through `benchmarks/bench`.

## Conditions

A quiet 32-core machine (an AMD EPYC VM with 125 GiB, Linux 6.18). All 25 servers and the load
generator ran on it, over loopback, with one ext4 virtual disk between them and fsync on. Each run
had a fresh cluster with default settings. To repeat one:

    benchmarks/bench put-64k --duration 8
    benchmarks/bench live-search --duration 8 --from 100 --precision 0.15

These windows are shorter than the script's defaults, so they say nothing of long runs. There were
three rounds. Figures are given for each in order, or as their range. No answer was wrong in any run
that finished.

## Figures

| workload | figure | p99, ms | cores: a server (mean) | cores: busiest | peak MiB: a server (mean) | peak MiB: largest |
|---|---|---|---|---|---|---|
| `put-64k` | 3,690 / 3,803 / 4,031 writes/s | 354–444 | 0.38–0.48 | 2.0–2.2 | 114–118 | 187–204 |
| `put-1m` | 294 / 318 / 300 MB/s | 733–786 | 0.28–0.30 | 2.0 | 107–114 | 378–415 |
| `put-4m` | **3.7 / 7.3 / 4.7 MB/s** | 7,438–107,479 | 0.28–0.44 | 2.0 | 293–1,220 | **1,773–2,266** |
| `get-64k` | 22,518 / 20,424 / 22,758 reads/s | 43–46 | 1.03–1.08 | 1.2–1.3 | 169–176 | 204–232 |
| `live-search` | none / 59 / 70 MB/s | PUT 67, 147; GET 27, 33 | 0.36–0.39 | 1.4–1.5 | 184–192 | 265–274 |

The `put` and `get` workloads are closed loop, so their latency is mostly their own queue.
`live-search` passed at 59 and failed at 65 MB/s in one round, and passed at 71 and failed at 77 in
the other (offered rates). The first round has no figure: `put-4m` took so long that the round's
time limit cut the search short.

The **ceiling** is what the machine could ingest if coding, hashing, HTTP and consensus were free:
25 nodes stream to each other and fdatasync what they receive, on the same disk. It moved 2,575 /
2,262 / 1,958 MB/s (6 s each), which at 25/13 bytes kept for each byte is **1,339 / 1,176 / 1,018
MB/s** of ingest. `put-1m` reached 22% to 29% of its round's ceiling, and `live-search` 5% to 7%.

## Against what we expected

| expected | measured | |
|---|---|---|
| over 2,000 writes/s at 64 KiB | 3,690–4,031 | met |
| `cluster up` ready within 10 s | 0.89–0.96 s, until `cluster.json` appears | met |
| an idle cluster under one core in all | 0.28–0.34 cores (over 4 s), and 28 MiB a server | met |
| a server under 512 MiB | at most 415 MiB, except in `put-4m`: 2,266 MiB | **missed** |
| not foolish | `put-4m` all but stops | **missed** |

## What the figures say

**`put-4m` collapses.** With 64 writers of 4 MiB the cluster stayed busy (7 to 11 cores) and
finished almost nothing, in all three rounds. The slowest writes took 7 s, 28 s and 107 s, and in
the first round three requests failed. No request was told to slow down, and memory grew to four
times its limit, so overload is not pushed back to the client. These runs do not show the cause.

**One server is the limit for writes.** The busiest sits at two cores at every size, while the whole
cluster uses 7 to 12 of the 32. That fits a leader that codes and sends every byte. Reads are spread
evenly, and use 26 to 27 cores.

## The same with the layered code

The layered code, with nothing else changed, ran the `put` workloads in
alternation with the rounds above.

| workload | figure | p99, ms | cores: a server (mean) | cores: busiest | peak MiB: a server (mean) | peak MiB: largest |
|---|---|---|---|---|---|---|
| `put-64k` | 6,036 / 5,901 / 5,835 writes/s | 198–270 | 0.50–0.51 | 2.1 | 144–146 | 199–206 |
| `put-1m` | 500 / 507 / 447 MB/s | 512–602 | 0.32–0.33 | 1.9–2.0 | 109–113 | 254–277 |
| `put-4m` | 498 / 537 / 341 MB/s | 1,081 / 901 / **10,093** | 0.29–0.37 | 2.0–2.1 | 118–199 | 428 / 484 / **1,850** |

It is about 1.6 times as fast at the two smaller sizes. It makes the collapse at 4 MiB rarer but
does not cure it: the third round has the same signs.
