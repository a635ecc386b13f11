# Packers, and why they went

**What holds now.** Packers are gone, and each gateway packs its own clients' values. Values that arrive while its previous pack
is being committed share the next one. They wait for that at most 6 ms, or up to 60 ms while the server is
[loaded](batching.md).

For a time, gateways under load forwarded small values to a few *packers* of their set. `80c4248` is the version that we measured with
them, and `b87a6af` is the last commit that has them.

## Why they went

Packers saved an eighth of the CPU by sending each small value once more, and through fewer links. With one server on each machine the links
are the limit and the processors are not. On 25 machines of 4 cores, `live` at 490 MB/s had these p99s in its worst class, run by run:

| | p99, ms | cores a server |
|---|---|---|
| `cc99681`, before packers | 233 / 219 / 291 | 0.83 |
| `80c4248` | 344 / 291 / 328 | 0.65 |
| `80c4248` with forwarding off | 190 | 0.70 |

They were also costly to keep right. A forwarded write could reach the log twice, so it needed a number in its gateway's session, a
receipt with a checksum, and a way to be cancelled. All that went with them, and so did three settings.

## Winning back the processor time

These trials had 25 servers on one idle 32-core machine, with the data on tmpfs and 5 s measured
([every run](../../benchmarks/results/batching-one-machine.txt)). Each cell has two runs, the second while the machine's host was busier.

| | `live` at 550 MB/s: CPU-seconds a GB | worst p99, ms | 7,500 writes/s of `mix-64k`: CPU-seconds a GB | worst p99, ms |
|---|---|---|---|---|
| `80c4248` | 37.7 (a fresh machine) / 33.1 | 475 / 234 | 57.0 / 51.7 | 354 / 224 |
| no packers, and a pack waits 20 ms | 36.9 / 37.4 | 178 / 279 | 52.6 / 52.9 | 181 / 236 |
| **it waits up to 60 ms under pressure** | 35.4 / 36.3 | 164 / 204 | 50.9 / 49.8 | 155 / 184 |
| the same, but a pack of 1 MiB leaves at once | 36.5 / 37.0 | 142 / 247 | 51.8 | 182 |
| the longer wait, and the allocator never purges | 35.7 / 36.4 | 122 / 246 | 51.4 | 195 |

The longer wait took 3 to 6% off the CPU and shortened the tail in all four pairs, so it stays. It costs a lone writer nothing, since a pack
waits only while another is under way. Letting a large pack leave early gave most of that saving back. We had expected 3% from an allocator
that keeps its pages, and measured nothing, so it is as it was.

A profile of `live` at 250 MB/s, on a busy machine, showed no single thing to remove: switching and waking threads 13%, copies in user space
8%, copies in the kernel 7%, clearing fresh pages 6%, MD5 5%, AES-GCM 4%, CRC-32C 2%, and no other function above 2%.

## The result on one machine

`80c4248` ("old") and `27e28a7` ("new") took turns on the same kind of machine, with 5 s measured ([raw](../../benchmarks/results/one-machine.txt)).
Latencies are in ms, for three runs in order. No request failed.

| workload | version | limits met | put p50 | put p99 | get p50 | get p99 | worst class p99 | CPU-seconds a GB | largest server, MiB |
|---|---|---|---|---|---|---|---|---|---|
| `live`, 650 MB/s, tmpfs | old | no / no / no | 92 / 103 / 88 | 287 / 281 / 303 | 50 / 54 / 48 | 199 / 196 / 183 | 358 / 375 / 383 | 39.7 / 38.0 / 38.4 | 306 / 298 / 292 |
|  | new | no / no / no | 76 / 73 / 68 | 224 / 223 / 229 | 45 / 46 / 45 | 153 / 156 / 173 | 299 / 356 / 276 | 34.4 / 34.3 / 34.1 | 306 / 281 / 290 |
| `mix-64k`, 8,500 writes/s, tmpfs | old | no / yes / yes | 99 / 74 / 60 | 283 / 226 / 197 | 67 / 47 / 38 | 230 / 173 / 156 | 283 / 226 / 197 | 49.4 / 47.5 / 47.4 | 389 / 369 / 360 |
|  | new | yes / yes / yes | 72 / 82 / 54 | 204 / 210 / 199 | 45 / 52 / 33 | 156 / 164 / 153 | 204 / 210 / 199 | 46.7 / 46.5 / 47.2 | 375 / 337 / 335 |
| `live`, 450 MB/s, disk | old | no / yes / yes | 95 / 61 / 76 | 249 / 199 / 175 | 44 / 39 / 40 | 120 / 77 / 81 | 295 / 213 / 204 | 48.9 / 34.5 / 45.7 | 261 / 236 / 238 |
|  | new | yes / yes / yes | 71 / 60 / 64 | 200 / 127 / 140 | 30 / 30 / 30 | 71 / 60 / 60 | 200 / 130 / 155 | 39.2 / 37.9 / 38.8 | 238 / 238 / 242 |
| `mix-64k`, 6,000 writes/s, disk | old | yes / yes / yes | 59 / 58 / 55 | 200 / 226 / 143 | 34 / 35 / 33 | 154 / 188 / 99 | 200 / 226 / 143 | 55.5 / 55.4 / 55.2 | 286 / 293 / 273 |
|  | new | yes / yes / yes | 64 / 68 / 53 | 164 / 165 / 129 | 32 / 33 / 31 | 101 / 99 / 73 | 164 / 165 / 129 | 54.7 / 55.3 / 53.4 | 283 / 281 / 271 |
| `mix-64k`, 100 writes/s, `--delay 2` | old | yes / yes / yes | 9.3 / 9.2 / 9.0 | 15 / 15 / 15 | 6.0 / 5.9 / 5.7 | 12 / 12 / 11 | 15 / 15 / 15 | 761.4 / 742.9 / 700.8 | 76 / 80 / 78 |
|  | new | yes / yes / yes | 9.8 / 9.3 / 8.9 | 15 / 15 / 17 | 6.3 / 6.0 / 5.7 | 12 / 12 / 12 | 15 / 15 / 17 | 848.2 / 766.6 / 692.0 | 77 / 79 / 76 |

At these rates the new version is no slower. Neither version kept the limits at 650 MB/s, and we did not search for either's highest rate.
**Under a moderate load the new version uses more CPU,** since it spends idle processors on latency and has no packers to join playlists. In single runs of the
trials, with a slightly different ramp, `live` at 300 MB/s on disk took 47.8 CPU-seconds a GB against 39.3, and its median read 26 ms against 37. At 200 MB/s on tmpfs,
without the longer wait for packs, it took 71.1 against 41.7, and 21 ms against 34.

## What packers were

The rest of this entry was written while they existed.

### The problem

A pack costs 48 messages and 25 syncs whatever it holds, and each gateway packed alone. So at the rate of the main job nearly every write,
a 1 KiB playlist too, paid that in full, and a larger cluster paid it more often. `live` at 400 MB/s took 157 sends and 44 syncs for each segment.

### Whose record it is

| option | what it costs |
|---|---|
| The packer only covers the pack, and each gateway proposes its own record. | Two more messages for each write, and a pack's row is made by many records. |
| The packer proposes, and a gateway that hears nothing answers 503. | Every crash of a packer gives unknown outcomes to the clients of healthy servers. |
| **The packer proposes, and each write bears a number of its gateway's session.** | Each voter updates a session for each forwarded write. |

With the last, a gateway that has waited for 60 ms and twice the usual time simply packs the value itself. The state machine applies the first copy and
gives the other the same result. The gateway, not the packer, keeps the value in memory for its first readers, so reads stay spread over all servers.

The simulator found one flaw in this: the gateway's own copy could be refused for lack of room while the packer's took effect. The fuzzer of
frames found another: a damaged receipt became the client's answer. Receipts now have a checksum that ties them to their write.

### Who packs

We wanted no coordinator. Each gateway reports its small values' bytes and time in its pings, and all work out the same few packers from the sum and
the wall clock, for turns of 100 ms. Disagreement only makes more packs. Packers stay within their set, so a set's messages are bounded by its beats
and a server's do not grow with the cluster. Packing across sets would save more at a low load for each set, but would need connections between all of them.

A rate cannot say when to start forwarding: one client that waits for each answer has a high rate and nobody to share with. The number of writes under way
can, so forwarding starts at two, and a short pack waits half a millisecond for each. We began with four, and then ten sets at 2,500 writes a second
forwarded nothing, and made 25 syncs for each write.

The pings are a quarter of a second old. When 20,000 writes a second began at once on separate machines, all went to one packer for that long, and
nearly all had to be packed again. So a gateway now has at most 1.5 MiB at packers, and packs the rest itself.

### On and off

25 servers on one 32-core AMD EPYC machine, data on tmpfs, 4 s measured, three runs in turn. This was before packs waited for company. A send is one call
on a socket, answers to clients included. The first run of `cc99681` was the first on a fresh machine, which is slow whatever runs.

| `live` at 400 MB/s | CPU-seconds a GB | sends a segment | syncs a segment | put p99, ms |
|---|---|---|---|---|
| `cc99681` | 69.7 / 49.0 / 47.6 | 180 / 159 / 157 | 22 / 45 / 44 | 285 / 60 / 58 |
| every gateway for itself (`forward_bytes = 0`) | 48.5 / 49.6 / 47.9 | 147 / 145 / 151 | 40 / 38 / 42 | 65 / 85 / 56 |
| values up to 300 KB forwarded | 42.8 / 42.8 / 40.7 | 110 / 108 / 111 | 27 / 27 / 28 | 65 / 59 / 70 |
| **up to 640 KiB** | 42.5 / 42.2 / 40.8 | 107 / 103 / 106 | 26 / 24 / 25 | 89 / 93 / 83 |
| up to 1.4 MB | 49.3 / 43.7 / 42.4 | 120 / 108 / 108 | 23 / 25 / 25 | 220 / 80 / 75 |

| 6,000 writes of 64 KiB a second, with their reads | CPU-seconds a GB | sends a write | put p99, ms | get p99, ms |
|---|---|---|---|---|
| `cc99681` | 70.3 / 70.0 / 69.8 | 39 / 38 / 39 | 85 / 95 / 90 | 60 / 65 / 62 |
| every gateway for itself | 66.2 / 70.6 / 67.1 | 32 / 35 / 33 | 74 / 149 / 73 | 55 / 118 / 49 |
| **packers** | 61.1 / 61.0 / 60.4 | 25 / 23 / 25 | 87 / 106 / 65 | 40 / 47 / 26 |

We had guessed that packers alone would take a third off. They took an eighth: the extra hop costs about what a pack does at 1 MB, and over half of
the time is spent on bytes. 300 KB and 640 KiB are level in CPU; we kept the larger for its fewer syncs, which are free only on tmpfs.

On [separate small machines](../runs/small-machines.md) the result is mixed. There the links appear to be the limit, and the extra hop is
not free. With 9,000 writes of 64 KiB a second and their reads, the p99 was 180 ms on `cc99681` and 257 to 362 with packers, in single runs. But it was also 330
with forwarding off. [Alternating runs](../runs/small-machines.md#two-settings) later showed that the hop does explain it.

### Tiny values in the record

The commit `0747318` keeps objects of up to 2 KiB in the Raft log and the index. On top of packers, in the same setting:

| `live` at 400 MB/s | CPU-seconds a GB | sends a segment | playlist put p99, ms |
|---|---|---|---|
| in packs | 66.7 (first run) / 41.1 / 48.9 | 109 / 105 / 101 | 459 / 76 / 235 |
| in the record | 40.2 / 37.7 / 46.1 | 92 / 93 / 82 | 28 / 25 / 159 |

The third pair ran while the host starved the machine. So it saves 6 to 8%, and we still took it out. The leader would send each playlist 24 times, which is
740 MB/s at 30,000 a second (a projection), from the one server that cannot be multiplied. And kept values would take 25 times their size on the voters until a
further mechanism moved them into packs.

### What went, and what stayed

`dispersal = "leader"`, the hand-off of packs by a leader or a slow server, and the adaptive slack are gone. [Their own entries](who-disperses.md) show no gain
beyond the noise, and we made no new runs for them.

Lending stays, and now also serves with eleven down. `live` at 80 MB/s behind links of 2.5 Gbit/s on the same machine, 6 s measured, put p99 in ms:

| | sending every share | lending |
|---|---|---|
| twelve down | 500 / 643 / 647 | 219 / 266 / 315 |
| eleven down | 371 / 389 / 358 | 281 / 301 / 295 |

With eleven down those runs lent only packs over 840 KB; the threshold is now the same as with twelve. We also halved a packer's load afterwards, since one
packer could fill such a link.
