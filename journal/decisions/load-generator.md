# A load generator that verifies everything and stays out of the way

**What holds now.** `shardwright bench` verifies every byte that it reads, by computing each value again from its key and version.
It times a request from when it was due, so a slow server cannot hide its queue. `benchmarks/bench` counts the servers' CPU, sends
and syncs with a preloaded library, so that any version can be measured. [Benchmarks](../../docs/benchmarks.md) defines the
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

The steps of this mechanism are in [the design](../../docs/design/load-generator.md#the-workloads-exactly).
