# One beat for writes and reads

## The problem

Under `live` at 400 MB/s the leader ran two kinds of round, one for proposals and one for reads, each as often as
[its rest](rounds-and-syncs.md#rests) allowed. Every round was a message to and from all 24 followers. A rest lasted at most 7.5 ms for
proposals and 3 ms for reads, and it ended as soon as 13 requests waited, so it gave way just when the load was high. The median read
took 6 ms against a limit of 250 ms at p99, so there was time to spend.

## What we built

- **A beat** (`node/src/voter/beat.rs`). After a round with eight writes or more, the next round begins no sooner than 20 ms later, and
  reads wait for it too. With many reads and few writes the period is 2 ms. After any other round, the next begins at once.
- **Appends confirm reads** (`voter/confirmation.rs`). Every append and heartbeat carries the number of the leader's latest round of
  reads, and the answers echo it. This replaces the library's read index, which can only send a heartbeat to everyone.
- **A round of reads alone asks 14 followers,** the quickest of the last round. If it is still unconfirmed after 20 to 40 ms, all are asked.
  That also covers an append whose answers wait for stuck disks.
- **A read index doubles as a commit notice,** for a server that is due both. Watermarks, which nobody waits for, no longer start a round
  before the next tick.

The simulator draws the period, the threshold and the number of spares, and catches a leader that trusts the previous round's echoes
(`TrustOldEchoes`).

## The length of the beat

25 servers on a quiet 32-core AMD EPYC VM, data on tmpfs, `live` at 400 MB/s for 4 s. All rows have packers. Three turns; the first
run with rests was also the machine's first.

| | CPU-seconds a GB | messages a write | syncs a write | get p50, ms | put p99, ms |
|---|---|---|---|---|---|
| rests | 67.7 / 48.4 / 44.2 | 113 / 113 / 105 | 13 / 22 / 25 | 27 / 7 / 6 | 627 / 159 / 127 |
| 6 ms | 44.7 / 42.7 / 43.3 | 109 / 100 / 104 | 27 / 25 / 27 | 9 / 9 / 9 | 192 / 136 / 108 |
| 12 ms | 35.8 / 36.5 / 36.4 | 74 / 71 / 77 | 18 / 17 / 18 | 22 / 22 / 22 | 80 / 107 / 133 |
| 19 ms | 33.0 / 33.7 / 31.9 | 58 / 58 / 57 | 13 / 13 / 13 | 36 / 36 / 36 | 100 / 108 / 78 |

We chose 20 ms. The price is the median: a read waits for its server's previous request and then for a round, nearly two beats in all.
A client that waits for each answer pays that in throughput, so `beat_ms` can be lowered.

**The beat does not raise the peak.** The 64 KiB mix at 9,000 writes/s saturated that machine, and then rounds are slow and full by
themselves. It served 5,939 / 7,231 / 7,867 writes/s with rests, and 8,014 / 7,168 / 8,123 with a beat of 12 ms.

The remaining figures are from a shared 32-core machine, at load averages of 50 to 250, unless it says otherwise.
Counts are steady there and times are not. With a beat of 12 ms, `live` had a put p99 of 254 / 307 / 311 ms there, with rests
330 / 272 / 266, and with neither 253 / 171 / 169, so on a starved machine the beat may cost some of the tail.

| 8,000 reads/s, no writes | messages a read | CPU-seconds a GB | p50, ms |
|---|---|---|---|
| rests | 7.2 | 9.3 | 2.6 |
| no beat | 14.7 | 12.4 | 1.4 |
| a beat of 2 ms, asking all 24 | 6.2 / 6.3 | 10.0 / 10.2 | 3.6 / 3.9 |
| **a beat of 2 ms, asking 14** | 5.4 / 5.4 | 8.5 / 9.5 | 3.4 / 3.9 |

With `--delay 2` and 100 requests a second, the median write took 8.8 ms and the median read 5.3 ms, as it did with rests.
