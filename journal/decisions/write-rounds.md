# Where a write's time goes

**What holds now.** The round before an append asks all followers, and shares have a head start of 50 ms in the link queue. The median PUT is still far from half that of `16c6663`, and slow links hold about what they did.

## The stages

These are single runs of `benchmarks/write-stages`, with 25 servers 2 ms apart on an idle 32-core VM. The PUT is a median, and the stages are means, in ms.

| `live` | PUT | cover | order | a sync of shares |
|---|---|---|---|---|
| the floor: four round trips | 8 | 2 | 6 | |
| 20 MB/s, tmpfs | 18.9 | 4.7 | 10.9 | |
| 20 MB/s, disk | 27.3, 25.6 | 9.1, 9.4 | 12.6, 11.8 | 2.6 |
| 400 MB/s, tmpfs | 49, 54 | 7.7, 8.4 | 20.7, 21.9 | 0.3 |

We had guessed that the two batching delays were most of the wait, and could go while half of the cores are idle. But each of the eight hops takes two or three times its 1 ms, and smaller batches make more messages, which slow every hop.

## What each change gains

| at 400 MB/s | cores | PUT | DELETE | order |
|---|---|---|---|---|
| before | 17.1, 17.2 | 49, 54 | 30, 32 | 20.7, 21.9 |
| **the round before an append asks 24 followers, not 14** | 16.9 | 49 | 28 | 19.5 |
| `pack_wait_ms` of 20 | 18.3 | 44 | 31 | 23.3 |
| `pack_wait_ms` of 0 (a noisy run) | 24.0 | 65 | 42 | |
| `round_interval_ms` of 5 | 19.9 | 45 | 24 | 17.6 |
| further loops from a load of 30%, not 85% | 18.6 | 46 | 26 | 19.2 |
| a pack leaves once it has 128 KiB | 18.9 | 46 | 37 | 25.5 |
| six rounds in flight, 12 ms apart | 19.2 | 54 | 34 | 22.0 |
| the last three, and asking 24 | 20.9 | 40 | 28 | 22.0 |

The host took about 5% of the processors in the last three rows. Asking all followers ran next to the 54, so its gain is no larger than the noise. We kept it because it showed no cost, and waits for the 13th answer of 24 instead of the 13th of 14.
All the others buy a tenth of the wait with a tenth of the processor time, or less.

| at 20 MB/s, on disk | PUT | cover | order |
|---|---|---|---|
| before | 27.3, 25.6 | 9.1, 9.4 | 12.6, 11.8 |
| **asking 24** | 26.4 | 9.9 | 11.9 |
| a slack of 0; of 4 | 26.9; 28.0 | | |
| another loop after 0.1 ms, not 1 | 25.9 | 9.8 | 11.4 |
| six rounds in flight | 25.3 | 9.6 | 11.0 |
| all layers always in one file | 25.9 | 7.9 | 12.3 |
| direct writes at any rate | 25.0 | 8.0 | |
| the last three | 22.9 | 7.9 | 11.1 |

The last row costs disk space, for holes and padding. [The patch](../patches/write-rounds-tried.patch) has all the switches. No round was removed: [the one before each append is needed](quorums.md#what-the-model-and-the-simulator-found).

## Links of 1 Gbit/s

`live` sends 8.4 bytes for each that it stores, of which only the slack's 0.3 could be saved. At 1.75 times the mean rate, its bursts fill all 25 links from about 210 MB/s.
So the lever is the order. A PUT has yet to be ordered when its shares have left, and its p99 was 40 to 65 ms above a GET's. These are single runs of `slow-links` at 230 MB/s.

| median / p99, ms | PUT | GET | 4 MiB PUT | 4 MiB GET |
|---|---|---|---|---|
| `16c6663` | 79 / 256 | 51 / 191 | | |
| before | 71 / 266 | 40 / 218 | 142 / 426 | 108 / 249 |
| **a head start of 50 ms for shares** | 70 / 223 | 43 / 239 | 130 / 317 | 113 / 264 |
| with asking 24, six rounds, and packs of 128 KiB | 56 / 239 | 43 / 236 | 126 / 272 | 113 / 289 |
| and a slack of 1 | 61 / 219 | 41 / 212 | 129 / 358 | 108 / 245 |

A rough model of the 50 queues tried 14 policies at 300 MB/s, which is about 1.4 times what is held. None kept both PUTs and GETs under 250 ms. Having an idle peer disperse a pack gained nothing.
Reading parity in place of a busy holder's fragment took a fifth off the GETs' p99, and is the next thing to build.
