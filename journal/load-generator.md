# A load generator that verifies everything and stays out of the way

**What holds now.** `shardwright bench` verifies every byte that it reads, by computing each value again from its key and version.
It times a request from when it was due, so a slow server cannot hide its queue. `benchmarks/bench` counts the servers' CPU, sends
and syncs with a preloaded library, so that any version can be measured. [Benchmarks](../docs/benchmarks.md) defines the
workloads.

**Problem.** The targets are 100,000 reads/s and gigabytes a second of writes, often from the
servers' own machine, with every byte verified. Whatever the generator spends, the servers lose.
Figures are single short runs on a busy 32-core machine.

**Content.** Storing values, or hashing them, was ruled out on paper: a hash must be computed on both
sides and remembered per version. A value is instead the exclusive or of two windows onto fixed
noise, chosen per 4 KiB block by (run, key, version), and a reader recomputes it in place. In a
tight loop on one core, with no `unsafe` and no special instructions, it makes 16 to 19 GB/s and
checks 16 to 17. `xz -1` saved nothing on 16 MiB of it; `zstd -3 --long=28` saved 0.15% on 256 MiB,
where a few blocks share a pair of overlapping windows.

The tight loop flatters it. Under real load the noise and the buffers are out of cache: checking was
18% of the generator's profile for 64 KiB reads (the kernel's copy was 21%), and generating was 26%
for 1 MiB writes. Against the S3 front end over an in-memory store, eight threads verified 106,000
reads/s of 64 KiB at about 68 µs of CPU each, half of it in the kernel. So that target costs the
generator about seven cores of this machine; use `--threads` or shards beyond it.

**Threads.** One single-threaded runtime per thread, each with its own connections, timers and
tally. Only a key's ledger is shared. A work-stealing runtime was not tried.

**A wrong guess.** Timing from the due time seemed enough. But in `live`, reads that waited on a
timer had a median of 1.4 to 1.6 ms while playlist writes, which do not, had 0.2 ms: the timer's
tick was being charged to the store. Requests now aim 2 ms early and are timed from the earlier of
sending and being due. The median of a light open-loop read against the same server is 0.5 ms.

**Unknown outcomes.** If a retry carried the same bytes, the first attempt could land at any later
time, and that version would have to be excused for ever. Each such attempt therefore gets a new
version, which is excused only until some read sees it.

**The shape of `live`.** If all channels shared one boundary, a 250 ms limit would cap the figure at
an eighth of the store's bandwidth, whatever its tail was like. Each channel's ladder bursts together
instead, and a quarter of the channels crowd into a quarter of the period. That is a judgement, not
a measurement of real encoders; a test pins it so that versions stay comparable.

## Measuring what a write costs

Tail latency on a shared machine is too noisy to compare designs by, so `benchmarks/bench` also counts CPU, messages,
syncs and context switches. The counts had to work on binaries that were already built. The options were:

- **The servers' metrics.** They count no messages, and only the syncs of shares.
- **`/proc`.** It has no count of sends or syncs, and it forgets the context switches of a thread that exits.
  Its count of TCP segments is printed as a cross-check, but it covers the whole machine.
- **A preloaded library**, which we chose. It counts calls, and `getrusage` remembers threads that have exited. Its sampling
  thread used 0.43 ms of CPU in 2 s in one server, which would be 0.05 cores in 250. It cannot see inside TLS, so
  a "message" is a call that sends, however many frames it carries.

Against a stand-in store that keeps nothing, the generator used 3.1 cores over 8 threads when offering the mix at 9,000
writes a second. Half of that was in the kernel, and its largest function, at 9%, was the check of the bytes read. The
machine was oversubscribed, so that run says nothing about the generator's own latency.

The mix first took the servers in turn, as the other workloads do. A test then failed to catch a corrupt server among two:
each read skipped the writer's server, which left the turn just before that server, so it got every write and no read.
The mix now writes through a random server. Test: `every_workload_checks_what_it_reads`.

## How it works now

### The workloads exactly

Sizes are in powers of 1024, and `--size 64K-4M` spreads them on a logarithmic scale. MB/s is 10^6
bytes a second. `put`, `get` and `overwrite` run closed loop (`--concurrency N`) or open loop
(`--rate` requests a second). Each run writes under a prefix of its own in `--bucket`, and deletes
its objects at the end unless it is interrupted or told to `--keep` them.
With `--keep-segments`, `live` deletes no segment while it runs either.

**`put`** writes fresh keys. `--retain BYTES` deletes the oldest as it goes, so that a long run fits
a small disk. Afterwards `--sample` values are read back.

**`order`** measures consensus and the index alone. It puts empty objects, which store no pack, and once there are `--keys` of them every
other request deletes the oldest. Each request is one mutation, and `--rate` and the figure count both kinds. Afterwards it reads
`--sample` objects and as many deleted keys. As in every workload, a write's position must be higher than that of any write
that its shard had seen acknowledged before sending it.

**`get`** preloads `--keys`, then reads them with Zipf popularity (`--zipf 0.99`) or `--uniform`.

**`overwrite`** preloads likewise and overwrites by popularity, with a read beside one write in ten.
It runs for a time, or until it has written `--turnover` times the number of keys; then it can
`--delete` a random fraction. It always leaves its objects, and reports their bytes, so that disk
use can be measured:

    shardwright bench overwrite --keys 4000 --size 64K-4M --turnover 5 --delete 0.67
    shardwright status

**`live`** is the main job, open loop, at `--rate` MB/s of segments.

- Channels are added until the rate is reached. Each has renditions with 2 s segments of 64, 128, 256,
  512 and 1024 KiB; every eighth also has 2 and 4 MiB. Sizes between the two ends vary by 25%. The
  mean is about 0.5 MB.
- All of a channel's segments are due at the same instant. Every fourth channel has its boundary in
  the first half second of the period, when the load is therefore 1.75 times the mean; the others
  are anywhere. So give `--duration` an even number of seconds: a window of 5 holds three bursts, and
  about 4% more than the rate.
- When a segment is acknowledged, its 1 KiB playlist is overwritten, and then the segment three
  before it is deleted.
- Each segment is read three times, through servers other than the one that took it: at once,
  within 250 ms, and within 1 s.
- Each playlist is read after each overwrite, and polled as often again on average, with Zipf
  popularity over the channels. One segment in ten is also asked for within 100 ms of being due,
  often too early, and one in ten just after its deletion.

A run **meets the limits** if p99 is under 250 ms, no write takes over 2 s, and no request fails or
is answered wrongly. The p99 must hold separately for segment PUTs (`put`), segment GETs (`get`),
`delete`, playlist PUTs (`playlist`) and the other reads (`poll`), so cheap requests hide nothing.
It must also hold for the PUTs and the GETs of the 4 MiB segments alone (`put_4m` and `get_4m`), which
are counted in `put` and `get` as well.

**`live-import`** runs `live` beside a bulk import under the same access key and in the same bucket.
Each of `--import-writers` (64) writes one fresh object of `--import-size` (32M) after another, retries
SlowDown with backoff, and waits up to 60 s for an answer. The oldest objects are deleted so as to keep
`--import-retain` (2G), and the rest are read back at the end. The figure and the limits are those of
the live traffic alone. The import's MB/s, its SlowDown answers and the longest that any writer went
without a success are reported apart. The generator holds every object in flight, so 768 writers need 24 GiB.

**`mix`** is open loop, at `--rate` writes a second of 64 KiB to fresh keys, and has the same limits.
Each value goes to a random server, and is read through others: at once, within 1 s, and within
2 s. Three values in ten are read again when they are 2 to 5 s old, which makes 3.3 reads for each
write. A value is deleted when it is 6 s old.

**`live-search`** finds the highest rate that meets the limits. From `--from` it doubles or halves,
then bisects to `--precision` (5%). A trial is 6 s of warm-up and 10 s measured, cut short once it
cannot meet the limits; after each, the objects are deleted and the cluster gets up to 10 s to settle. The figure
is what the best trial delivered, or 0 if none passed. Confirm it with a longer `live`.
**`mix-search`** does the same for `mix`.

### What it verifies

A value is a function of the run, the key and the version: never repeated, and incompressible. Every
byte read is compared with that function's. A read must return a write that was not superseded when
the read began, or one that overlapped it; 404 counts as the result of a delete, or of no write yet.
A value that some earlier read returned supersedes older ones just as an acknowledged one does, and once
a read has shown which of two overlapping writes won, the other may not return. Each
attempt with an unknown outcome is a version of its own, which may land at any later time, once.

A wrong answer at any stage, warm-up included, or a value that cannot be read back, makes the exit
status 1. Missed limits and failed requests are results, not errors: look at `limits_met` and
`failed`. Those two cover the requests due in the measured window; `failed_unmeasured` counts the
failures before and after it.

### What it times

- Latency runs from when a request was due, through any waiting and retrying, to its last byte.
  To keep the timer's coarseness out of it, a request may leave up to 2 ms early, and is then timed
  from leaving. Histograms round up by less than 1%.
- Latencies are those of the requests due in the measured window; throughput is that of the requests
  that ended in it. `--warmup` comes first, then `--duration`.
- Requests go round the endpoints. An error, or `--attempt-timeout` of silence (1 s in open loop,
  10 s in closed), sends the request to another, and the server is left out until it answers a
  probe. After `--patience` seconds the request has failed, and counts as having taken at least that long.
- `503 SlowDown` is counted apart, with the time it took to come, and retried with backoff.
  With `--no-retry-slowdown` the request is `shed` instead, which is how to measure goodput under
  overload.
- Bodies are sent as `UNSIGNED-PAYLOAD` unless `--sign-payloads` is given.

Progress goes to standard error. Standard output has a summary, and then one line of JSON.
`--timeline FILE` writes each second's counts and latencies as CSV, by when requests ended, with the
Unix time so that faults can be lined up against it.

### Several shards

Merging adds the histograms, so the percentiles are those of the whole run. Each shard has keys of
its own, because it must know their history: with Zipf popularity, N shards make N hottest keys.
A search cannot be sharded; run the workload at each rate instead.

With 64 servers or more, each thread keeps to a random group of at least 32, and the groups share the
load evenly. So give every shard the same list of servers. Counts of shards and threads that have
small divisors make the smallest groups, and so the fewest connections.

`--route-by-key` chooses each request's server [by its key](../docs/load-balancers.md#without-a-balancer) instead, so reads go to the server that took
the write, and there are no groups. Figures are for random servers unless they say otherwise.
