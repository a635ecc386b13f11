# The cost of a byte, and of a wake-up

**What holds now.** Our own handling of TLS records, and waking threads less often, were both built, measured and removed.
The first has [come back](../decisions/event-loops.md#tls-records-in-place). Release builds use no link-time optimisation. The CPU was saved elsewhere, by
[batching rounds of Raft](../decisions/beat.md).

## The problem

`live` at 400 MB/s on tmpfs cost 44 to 48 core-seconds a GB, and was to cost half. [Packers](../decisions/packers.md) and fewer
rounds cut the number of messages. This entry is about what each byte and each message costs.

All runs are of 25 servers on one 32-core machine, with 2 to 5 s measured, and were made before packers. Unless a
table says otherwise, the machine was shared with builds, at a load average of 45 to 210. The benchmark had a higher
priority, but equal runs still differed by 10% and sometimes more.

## Where the time goes

Bytes are the smaller part. `put-4m` costs 9 to 11 core-seconds a GB, and `live` costs 35 to 45. These are the shares
of the servers' time in `live` at 400 MB/s, with TLS records in place (see below) and Raft's rounds on a beat, once
memory had stopped growing:

| | % |
|---|---|
| sending to peers, and receiving, in the kernel, with the wake-ups that this causes | 18 |
| switching threads | 12 |
| AES-GCM | 4.7 |
| MD5, for entity tags | 4.4 |
| sending to clients | 4.3 |
| copying in user space | 4.0 |
| the allocator | about 4 |
| writing and reading files | 3.2 |
| CRC-32C | 1.7 |
| the erasure code, with its zero-filling | 1.8 |
| page faults | 0.3 |

The rest is spread over hundreds of functions, few of which reach 1%.

**A wrong guess: the allocator's purging.** In one short run, zeroing fresh pages took 17%. But a server's memory
grew to 350 MiB in about 12 s, as its caches filled, and then stayed there. After that page faults took 0.3 to 2.2%. So
pools of buffers were not built. Short runs overstate the cost of a GB for the same reason.

## TLS records in place: built, and taken out

`rustls` allocated for every record and copied each received byte twice before we saw it. In version 0.23 its
unbuffered interface encrypts only from one slice, so it would have added a copy to sending; it was not built. In `8f1ecd9`,
`rustls` does the handshake and hands over the keys, as it would to the kernel's TLS. Our own code then
decrypts in the buffer that the socket filled, and encrypts straight from a share into the buffer that is sent.

Microseconds a frame in the `echo` example, sending and receiving on one core, two alternating runs each:

| frame | in flight | `rustls` | in place |
|---|---|---|---|
| 100 B | 1 | 4.5, 5.8 | 3.5, 5.3 |
| 8 KiB | 32 | 5.3, 5.4 | 3.1, 3.4 |
| 128 KiB | 4 | 72, 92 | 43, 59 |
| 4 MiB | 2 | 3,626, 4,174 | 2,517, 2,862 |

That is a small part of a server. Core-seconds a GB, with user time in brackets:

| | `rustls` | in place |
|---|---|---|
| `live` at 300 MB/s, tmpfs | 37.9 (22.1), 44.1 (26.1) | 37.1 (20.1), 37.2 (21.3) |
| `live` at 150 MB/s, disk | 70.8 (35.7), 73.6 (34.9) | 66.5 (30.7), 69.0 (30.2) |
| `put-4m`, tmpfs | 20.5 (6.4), 9.0 (5.6), 8.7 (5.4) | 11.1 (6.2), 8.7 (5.3), 8.6 (5.3) |
| `put-4m`, tmpfs * | 9.7 (5.8), 10.9 (6.6) | 9.5 (5.8), 10.0 (6.0) |
| `live` at 150 MB/s, disk * | 68.1 (32.9), 68.3 (32.6) | 70.5 (29.8), 69.7 (31.4) |

\* These two binaries also differed by some unrelated commits.

User time fell in `live` by 4 to 18%, and rose in no pair. The totals fell by a few percent, which is within the
noise; in the last row they rose, which we did not explain. The price was about 240 lines of our own that security would depend on,
and a redial in place of TLS's key updates. That is too much for a gain within the noise, so we took it out again.

## Waking less often: built, and taken out

A worker thread whose idle spells were short looked for new work only once in an interval, as a network card moderates
its interrupts. The commit is `e244883`, and the next one removes it.
One run each:

| interval | none | 1 ms | 2 ms |
|---|---|---|---|
| `live` at 400 MB/s, core-seconds a GB | 42.0 | 39.8 | 37.9 |
| the same on a machine with no other work | 65.7 (its first run), 48.8 | 45.4 | 39.8 |
| the same with Raft's rounds on a beat, shared machine | 34.8, 40.0 | 34.0, 31.7 | |
| 3,000 writes/s of 64 KiB with their reads, core-seconds a GB | 83.8 | 74.3 | 65.8 |
| 16 writers who each wait for their answer, writes/s | 2,805 | 1,250 | 934 |
| one such writer, writes/s | 402 | 274 | 152 |
| 100 writes/s with `--delay 2`, median read in ms | 6.4 | 8.3 | 15.0 |

It saves up to 20% of the CPU when requests come by the clock, but it more than halves the speed of a few clients who
wait, and it misses the limit of 8 ms for a lightly loaded read. A thread cannot tell those loads apart, since it is
about as busy under each. Waiting belongs where the number of waiting requests is known: in packers and in Raft.

## Also tried

On a 32-core machine with no other work, one run each, in core-seconds a GB:

| | `live` at 400 MB/s | 5,000 writes/s of 64 KiB |
|---|---|---|
| as it is | 48.8 | 75.6 |
| one worker thread a server | 43.3 | 70.4 |
| `SCHED_BATCH`, so that a woken thread preempts none | 45.7 | 74.7 |
| CUBIC in place of BBR between servers | 53.6 | 76.6 |

One worker saves 7 to 11%, but in a burst a server can then use only one core: the p99 of 4 MB writes was 205 ms
against 107. `SCHED_BATCH` beside busy neighbours took the p99 of reads to 379 ms in one run of two. None was kept.

Fat link-time optimisation with one code generation unit saves 5%: at 3,000 writes/s of 64 KiB, 78.8, 78.6 and 76.3
core-seconds a GB against 83.3, 81.3 and 80.7, in alternating runs. That build took 15 minutes of CPU, and every
release build, the simulator's too, would repeat its slowest part. It is not the default. Whoever wants it can set
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. Thin LTO was not measured.

MD5 can be made several times cheaper only by hashing many uploads at once, and a server under `live` seldom has two.
