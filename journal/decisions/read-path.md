# The way of a read

**What holds now.** A read gets a read index from the leader, and meanwhile fetches the bytes that its own index names. A new
value of up to 1 MiB comes from the memory of the gateway that wrote it, and a value is cached at its second miss. Streaming a
larger value from its gateway is gone: that is now [read from its fragments](link-queue.md). The quorum read was built twice and
[not kept](beat.md#a-read-index-against-a-quorum-read).

**Problem.** A linearizable read needs the leader's word and up to 13 servers' fragments, and the main job reads every
segment three times just after it is written.

Figures are from 25 servers on 4-core virtual machines unless it says otherwise.

## Where a new segment comes from

A segment is read three times within a second, each time through another server. A cache at the
reader is no use for that, and fetching from the holders costs 13 requests and 13 replies, on machines
where a message costs as much as 17 KB. The gateway that wrote the segment still has it in memory. So
it keeps its packs for 2.5 s, and a reader asks it first, and falls back on the holders.

With this and the cache turned off, `live` at 800 MB/s had a median GET of 113 ms against 59 to 75
in the neighbouring runs. Under `live`, 97% of reads are answered this way.

The cache proper (`quick_cache`, which resists scans and joins concurrent fetches) is for popular
values. With Zipf reads over 1 GiB and 256 MiB of cache, each server found three reads in four there.

## When the writer is late

A reader gives the writer four times the usual wait for a fragment, whatever the segment's size, and then turns to the
holders and ignores its answer. For 4 MiB that looked like a way to send the bytes twice, just when links are full. We
tried three cures (`b4ba1f4`), with `benchmarks/slow-links` at 2.5 Gbit/s and two servers at half that, and `live` at 380 MB/s:

| alternating runs | put p99, ms | get p99, ms | sent, GB |
|---|---|---|---|
| as it is | 236 / 204 / 173 | 184 / 191 / 160 | 45.7 to 46.0 |
| take whichever comes first | 230 / 210 / 195 | 169 / 227 / 196 | 46.5 to 46.6 |
| that, and wait 10 ms more for each MB | 212 / 203 / 226 | 176 / 193 / 246 | 45.7 |
| that, with 30 ms | 200 / 194 / 193 | 173 / 159 / 248 | 45.0 to 45.3 |
| with 10 ms, and over 1.5 MB only from the holders | 233 / 207 / 193 | 171 / 188 / 148 | 45.0 to 47.0 |

At 1 Gbit/s there was no difference either. None was kept: the usual wait is learned from the reads that fell back, so it
presumably grows by itself until few do. Our first two pairs of runs had shown 14 and 25% fewer bytes, and we nearly believed them. In
both, the old code ran first, on a machine that was busy or had just been.

Since then, a late gateway is raced against the holders, and its waits count towards the usual wait. That gave gateways and homes one piece of code. We did not
time it by itself.

## A value that is read once

The figures in this section and the next are from a busy, shared 32-core machine, in alternating runs.

Every value that a server fetched went into its cache, though under `live` and the 64 KiB mix almost none is asked of the same server again. A value is now
cached at its second miss, as was already so for values with a home. The first read also passes the fragments on without joining them.

| 64 KiB mix, 5,000 writes a second | CPU-seconds a GB | peak memory of a server, last run |
|---|---|---|
| new values are cached at once | 48.1 / 53.3 / 51.9 / 46.3 | 419 MiB |
| at the second miss | 47.7 / 47.6 / 48.2 / 43.4 | 179 MiB |
| at the second miss, and the gateway is never asked | 50.7 / 53.5 / 47.4 | |

With [packers](packers.md), a 64 KiB value lies in one or two fragments, so asking its gateway gains little there. It stays for the sake of segments. `live` at 400 MB/s
took 42.1 / 38.7 / 31.2 CPU-seconds a GB with it and 45.3 / 43.8 / 42.8 without, and 128 / 117 / 110 messages a write against 155 / 155 / 171. With eight servers down it also
spares the decoding: in one pair of runs behind slow links, the median GET took 5.6 ms with it and 10.9 ms without. Older values are still decoded as before.

## Streaming a large segment

This has since been removed: [a large new value is now read from its fragments](link-queue.md#where-a-new-value-is-read-from).

A 4 MiB segment was fetched whole, checked, and then sent. A new value of over 1 MiB is now asked of its gateway in chunks of 512 KiB, all at once, and each is passed on as it comes.
The index has one checksum for the whole value. So the gateway sends a checksum for each chunk, and the reader believes those only if they combine to the one in the index.
If the gateway stops, the whole value is read from its fragments and checked, and the rest of it is sent.

| `benchmarks/slow-links 2500 live --rate 150` | largest segments, p50 in ms | their p99 | all segments, p99 |
|---|---|---|---|
| whole | 37.6 / 36.9 / 37.1 | 102 / 141 / 128 | 52 / 58 / 57 |
| streamed | 23.0 / 23.4 / 25.1 | 72 / 98 / 103 | 39 / 42 / 46 |

Over loopback at 400 MB/s we saw no gain, and two of three pairs were worse: the largest segments' p99 was 116 / 99 / 117 ms whole and 148 / 352 / 60 ms streamed. The writes' p99 moved in
the same way in those runs, so we put that down to the machine's other load.

A value that is read from its fragments is not streamed. They come from K servers at once, and only the whole can be checked against the index.

## Not waiting twice

A read needs a read index and the bytes. Nearly always the server's own, possibly stale, index
already names the right extent, so the fetch starts from that while the leader is asked, and is thrown
away if the current state says otherwise.

## Raft's messages

With every server a gateway, the leader sent 8,000 to 10,000 small messages a second. That is after three
changes, made before the first measurement, so we have no figure for what they saved:

- It tells all 24 followers of every commit, and each answers. Now only the servers that wait for an
  entry are told, in a message with no answer; the others learn from the next entries.
- It follows each heartbeat with an empty append if entries are in flight. With a heartbeat for each
  round of reads, those are now dropped while entries flow.
- It applies an entry only once it is on the *local* disk. A committed entry is on 13 disks already, so
  we apply it at once, and a server with a slow disk is not slow for its own clients. The index can
  then be ahead of the log after a crash, which start-up already allowed for, because of snapshots.

One round in flight instead of two made no difference that we could see (put p99 643 and 344 ms
against 667 and 352).

## Through the leader, or a quorum read

A read index takes two round trips: to the leader, and from it to a majority. A quorum read takes one:
ask a majority how far their logs go, and wait until that much is applied. We built it as an
experiment (`a0a12d2`, reverted by the next commit).

| 64 KiB reads, p50 / p99 in ms | through the leader | quorum read |
|---|---|---|
| 500 a second, no writes | 15 / 43 | 6 / 18 |
| 30,000 a second, no writes | 12 / 31 and 17 / 39 | 9 / 37 and 10 / 42 |
| segments under `live` at 650 MB/s | 46 / 593 and 72 / 321 | 42 / 288 and 51 / 290 |

We expected the quorum read to lose, since its messages grow with the square of the set. It has the
better median everywhere, and much the better tail at light load. Under load the tails are the same
within the noise, and the tail is what the main job is judged by.

The leader's read index stays, for safety. The experiment asks any F peers. That is wrong while a seat
is changing hands, since a learner's answer must not count and a joint change needs two majorities; and
it waits for ever on an entry that a new leader truncates. Both can be mended, and with the simulator
behind it this is the most promising next step for read latency.

The steps of this mechanism are in [the design](../../docs/design/writes-and-reads.md#a-read).
