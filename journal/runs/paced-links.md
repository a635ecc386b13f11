# One set behind paced links

**What holds now.** These are the last runs on separate machines with links of 1 Gbit/s. [Performance](../../docs/performance.md) sums them up. They compare `7de9e91`, which the tables call "now", with `80c4248`.

## Separate machines

There were 25 servers and 7 clients, each a virtual machine of 4 cores, on hosts that had other work. Each run had a new cluster and measured for 10 or 16 s, in which there are 48 to 340 segments of
4 MiB. Their p99 is therefore one of the slowest few. A range covers all runs of its row, and the two versions ran in turn. [The raw results](../../benchmarks/results/separate-machines.txt) are of the write and read paths of `7de9e91`.

### Links of 1 Gbit/s

| | MB/s | runs that met the limits | put p99, ms | get p99 | 4 MiB put p99 | 4 MiB get p99 | bytes sent for each byte |
|---|---|---|---|---|---|---|---|
| `link_mbit` set | 190 | 3 of 4 | 220 to 243 | 190 to 211 | 209 to 251 | 198 to 219 | 8.5 |
| the rate measured | 152 | 3 of 3 | 183 to 207 | 144 to 166 | 207 to 247 | 196 to 214 | 8.4 |
| `80c4248` | 76 | 0 of 3 | 266 to 324 | 119 to 156 | 414 to 502 | 185 to 256 | 9.7 to 10.6 |

The workload needs 8.1 bytes sent for each byte written. Nothing was repaired in any run of this version, and no server took more than 324 MiB.

![The latency of 4 MiB puts against load, behind links of 1 Gbit/s](../plots/load.png)

### When servers fail

These are single runs at 133 MB/s, which is 70% of the load above, with `link_mbit` set. No request failed. In the rows with one sick server, the clients used the other 24.
Each run has 88 puts of 4 MiB or fewer, so one slow put is enough to miss that class's limit, and four of the five runs did.

| | put p99, ms | get p99 | the 4 MiB puts' p99 | the slowest put |
|---|---|---|---|---|
| one server has a tenth of the link | 174 | 151 | 251 | 303 |
| one has 150 ms of delay | 212 | 169 | 379 | 1,040 |
| one is paused | 171 | 147 | 179 | 256 |
| the leader and three more are killed | 205 | 182 | 375 | 375 |
| eight are down, at 95 MB/s | 297 | 232 | 326 | 420 |

With eight down, half the rate does not keep the limit, since every share is then more than twice as large. Two faults were measured only before `7de9e91`, at 106 MB/s: the put p99 was 188 ms with one disk held to 20 operations
a second, and 253 ms with 1% of all packets lost. Packets on this network were of up to 60 KB, so that says little about an ordinary one.

In three zones 2 ms apart, with links not held, cutting off the leader's zone for 20 s left the rate at the 133 or 247 MB/s offered, with no failed request or wrong answer.
The slowest write of each of four runs took 1.5 to 2.15 s, so three missed the aim of 2 s. After the first 4 s the put p99 was typically 85 to 198 ms. Once reconnected, the zone was
up in 2 s and repaired in 8 s. [The journal](../decisions/zones.md#on-separate-machines) has the runs.

### Beside an import

This was also measured before `7de9e91`. With 63 writers importing objects of 32 MB as fast as they could, `live` at 106 MB/s had a put p99 of 230 and 241 ms, and a get p99 of 207 and 218. The 4 MiB puts had 440 and 553. The import ran at 235 to 240 MB/s
and got no `SlowDown`. With 196 writers, in an earlier build, the put p99 was 283 to 332 ms: [an import is never stopped](../decisions/admission.md), so enough writers can crowd live video.

### Links not held

The servers measured their links at about 3.5 Gbit/s, and so did not pace them.

| | load | put p99, ms | get p99 | the worse 4 MiB class | limits |
|---|---|---|---|---|---|
| now | `live`, 550 MB/s | 159 | 109 | 212 | met |
| now | `live`, 630 MB/s | 243 | 177 | 332 | missed |
| `80c4248` | `live`, 450 MB/s | 126 | 88 | 216 | met |
| `80c4248` | `live`, 550 MB/s | 193 | 134 | 272 | missed |
| now | `mix-64k`, 8,000 writes a second | 139 | 90 | | met |
| now | `mix-64k`, 11,000 writes a second | 791 | 594 | | missed |

These are single runs. Our aims were 1.4 times the old rate of `live` and 11,000 writes a second, and we missed both: the gain is about 1.2 times.
