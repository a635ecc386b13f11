# A request's own path

**What holds now.** A new value of up to 4 MiB is read from its gateway where links are fast, and with no message or copy on that gateway itself. A connection has one timer and a body one more.
Servers and fronts now share [one implementation of HTTP](one-http.md), without `hyper`. Quicker refusals were built, taken out, and [put back](overload.md#quick-refusals-and-the-brake-again). One setting sizes a server's memory.

## The problem

The main job was to cost half as much. HTTP, copies, allocations, and the new checks of a value were all suspects.
All runs here are of 4 s on tmpfs, on five cores of a machine with a load average near 200. Equal runs differed by about 7%.

## Where the time goes

In `live` at 150 MB/s on five servers, after the changes below:

| | % of the servers' CPU |
|---|---|
| sockets, to clients and peers | 23 |
| MD5 | 6.5 |
| CRC-32C, fingerprints, the code and BLAKE3 | 1.8, 1.0, 0.9 and 0.8 |
| joining values into a pack | 1.1 |
| taking a body into its buffer | 1.0, of which the copy is 0.3 |
| allocations for building and dropping `hyper` | 0.6 |

The floor for the checks, as the best of 200 runs on one core, for a set of 25:

| core-seconds a GB | MD5 | BLAKE3 | CRC-32C, each pass | coding three layers | fingerprints | comparing them |
|---|---|---|---|---|---|---|
| a pack of 1 MiB | 1.52 | 0.14 | 0.02 | 0.14 | 0.12 | 0.01 |
| of 64 KiB | 1.52 | 0.14 | 0.02 | 0.21 | 0.28 | 0.17 |

The job takes over 20. So the new checks were a wrong guess, and stay as they are.

## What changed

- **Segments come from their gateway.** The limit of 1 MiB was chosen [for links of 1 Gbit/s](link-queue.md), and stays for those paced below 4. Elsewhere a pack now takes one request in place of 13.
  A link without pacing had no sign of being busy, so a crowd could have drawn everything from one server. It now counts as 8 Gbit/s, and the gateway refuses beyond 15 ms of backlog.
- **A gateway reads its own values directly.** It used to call itself, and at the second read copied the value into its cache.
- **A body gets five pieces in a turn.** `hyper` yields after each 32 KiB, so a segment queued behind all other tasks 32 times for each MiB.
- **Timers are postponed, not made anew.** There were two for each request, and one for each piece.
- **A request's timeout no longer holds its future twice.** That of a PUT's last step had 12 KB.
- Signatures, dates and an answer's headers allocate less, and a budget with one principal keeps no trees.

**We could not measure a gain in CPU, for any of these or for all together.** With nine servers and `live` at 40 MB/s, old and new at once took 8.6 and 8.9 core-seconds, and then 8.1 and 7.8.
With five at 100 MB/s, in turn, they took 10.3 and 11.1. In the profiles, copying futures fell from about 1% to 0.3%, though the workloads differed.

## What was not built

| option | why not |
|---|---|
| One `hyper` for a connection's life, which would also frame downloads | It would save about 1%. It keeps 38 KB or more, and [a connection may have 32 KiB](../bugs/security/connections-kept-uncounted-buffers.md), so the present way would have to stay beside it. |
| A second parser for plain requests, with the body read straight into its buffer | Every rule on access and headers would exist twice. No function of the router reaches 0.4%, and [larger reads showed no gain](../runs/memory.md#connections). |
| MD5 of several uploads at once | `md5-many` takes 1.5, 1.7, 1.35, 0.48 and 0.21 s/GB for 2, 3, 4, 8 and 16 streams. One server of 25 seldom has eight. |
| MD5 and SHA-256 in alternate blocks, so that the processor overlaps them | 2.07 s/GB against 2.21 if the pieces are aligned, and 2.56 if not. |
| CUBIC in place of BBR | On all sockets it saved 3% and 2% on loopback. That is the operator's choice for a real network. |
| Our own TLS records for clients | One server took 7.2 core-seconds with HTTPS and a profiler, and 5.9 with neither. The copy that this would save is 2.5%. |

## Overload

A write passes two gates: one before its body, and one once a sixteenth has arrived. Only the first shortened its queue while the gateway was shedding. Writes passed it in crowds, and waited 500 ms at the second.
The later packs of admitted values waited behind them, once for each pack. In a patch, both gates count as shedding, and the second then allows 50 ms.

The later packs of a segment that was being read could be shed too, and each then slept for 100 ms and queued again. They now keep their place.

Five servers on three cores, with clients that give up, one run each, before and after both changes:

| offered | | stored | put p99, ms | `SlowDown` p99, ms | attempts that timed out | most memory, MiB |
|---|---|---|---|---|---|---|
| `live`, 300 MB/s | before | 124 | 2,196 | 934 | 148 | 430 |
| | after | 146 | 1,384 | 602 | 27 | 422 |
| 3,000 writes/s | before | 1,550 | 901 | 313 | 0 | 404 |
| | after | 1,559 | 565 | 340 | 0 | 416 |

Those servers were at the limits of `live` at 100 MB/s.

**The patch was taken out,** for two reasons.

- Each quick refusal renewed the shedding. Under bursts every 250 ms that fit, one stall of 0.75 s left 22% of writes refused for good. Ending it once nobody queues, and under a quarter of the limit is in flight, cured that in seven runs of seven.
- A stalled upload keeps its permit for 200 ms, so a wait of 50 can refuse one that has been told `100 Continue`. `stalled_uploads_make_room_for_others_and_then_store_every_byte` failed once with such a 503, [as it had before](admission.md#wrong-guesses). We did not prove that this was the cause.

We kept the floor of 4 MiB in flight. Without it, disks that are slow at any load would get encoders refused, and those do not retry.

## Paths that nobody has tuned

Three servers of each build ran at the same time, both without huge pages, once. These are their milliseconds of CPU for each request. `front`, appends and followers of the log were not timed.

| | `16c6663` | new |
|---|---|---|
| PUT of 1 KiB | 0.45 | 0.36 |
| PUT of 1 MiB, signed | 13.2 | 12.0 |
| the same unsigned, over HTTPS | 14.3 | 12.9 |
| the same from boto3, with its default checksum | 10.2 | 8.8 |
| GET of 1 MiB over HTTPS | 2.2 | 1.6 |
| a listing of 1,000 keys | 2.6 | 2.1 |
| one hot key of 64 KiB, 4,000 times a second | 0.145 | **0.176** |

The last is a loss. We guess that it is the price of confirming reads in smaller batches. In a closed loop both builds served that key about 17,500 times a second, the new one with less CPU.

## Memory

The budgets added up to 1.7 GiB, and had five settings. They now follow `memory_bytes`. They are seldom full together, so cutting each until the sum fits would only refuse bursts.
Instead the server reads its resident size four times a second, and the cache of values has what is left of 7/8 of the setting.

We did not refuse requests by resident size. The allocator keeps freed memory for a while, and a large index never shrinks, so a server could refuse for ever.
So this is no hard limit: clients that fill every budget at once can take a server beyond it, and it then logs a warning.

Three servers and the generator on five cores were offered `live` at 600 MB/s, with huge pages on. These are the largest server's peaks in MiB, one run each:

| `memory_bytes` | clients give up | clients send again |
|---|---|---|
| 1 GiB | 490 | 669 |
| 512 MiB | 467 | 517 |

Those runs stored only 57 to 153 MB/s, and reads took seconds. Refused bodies are still sent and read, and there they took the cores from all else.

Once the allocator kept freed memory for 30 s, a smaller cache no longer made a smaller process. So beyond 7/8 of the setting, freed memory is now returned at once.
With that, and without huge pages, three servers on eight cores were offered 700 MB/s by clients that send again. They peaked at 803 MiB of 1 GiB, and at 508 of 512, and stored 282 and 286 MB/s.
With up to 15,000 requests of `mix` in flight on four cores they peaked at 764 and 484 MiB, and with 8,000 places of `live` at 583 and 484.
So overload stays within the setting, although the pools for documents and held bodies, and the queues of links and disks, do not follow it.
