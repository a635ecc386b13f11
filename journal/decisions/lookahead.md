# Lookups ahead of applying

**What holds now.** Once the index has 1 GiB, a voter looks up the keys of each Raft entry as soon as it is appended, on a fixed pool of
16 threads (`consensus/src/voter/apply/lookahead.rs`). That fills the index's caches, and the applier then makes its own lookups as before.
Raft has a thread to itself, and the threads that serve the network read only rows that are cached.

## The problem

One thread applies, and each put or delete first reads what its key held. In a large index that is a read from the disk, and the
reads follow one another. With 10^8 cold keys the cluster applied about 5,000 deletes a second. The main job needs 90,000 mutations.

## The options

| option | why not, or what it costs |
|---|---|
| Hand the rows that were read ahead to the applier | Any write, flush or snapshot in between can outdate a row, and a mistake there makes voters disagree. |
| Apply on several threads | Positions, conditions and the pack table all depend on the order. |
| Write without reading | The old value's bytes must be freed, and conditions need it. |
| **Read ahead only to fill the caches** | Each key is looked up twice. The caches hold parts of immutable files, so nothing in them is ever outdated. |

Only the last was built. A first pass tries each key in the caches alone, and only the misses go to the 16 threads. The lookups run
at most 192 KiB of log ahead of the applier, so that a block is still cached when it is needed. The applier now ends a round after
64 KiB of log, where it used to take all that was committed, so that the lookups can see how far it has got.

## On and off

    benchmarks/lookahead 1e8 --states DIR

Three voters with 10^8 generated keys (1.7 GB), dropped from the page cache before each phase. Eight clients delete 100,000 random keys, and
then a voter that missed this is started. Runs alternate. The 32-core machine was shared, at a load average of 80 to 125, and the voters' tables are
hard links to the same files, so one voter's read can warm another's. [The raw runs](../../benchmarks/results/lookahead.jsonl).

| | off | on |
|---|---|---|
| deletes a second | 5,092 / 5,340 / 6,060 | **16,935 / 10,936 / 12,189** |
| restart and replay, s | 17.1 / 13.5 / 11.1 | **5.0 / 4.8 / 7.2** |
| the leader's CPU for a delete, µs | 100 / 87 / 103 | 130 / 141 / 125 |

Two earlier pairs gave 6,511 and 5,225 against 13,588 and 19,690. So it is two to three times as fast for a third more CPU, and it stays.
Random keys are the worst case: every lookup needs its own block. These rates are still far below 90,000, and we have not
measured how much of that is the crowded machine. The threshold of 1 GiB is a judgement, not a measured crossing point.

What an entry scans is not read ahead: trimmed history, a sweep's parts, and expiry's schedule. Each is a bounded run of adjacent rows.

## A fixed pool

The lookups first ran on Tokio's shared pool for blocking work, 16 at a time. But that pool starts a thread whenever it finds none idle, and a thread that has just
ended a job is not idle yet. It grew to about 100 threads, each of which keeps memory of its own in the allocator. The lookups now have 16 threads to
themselves (`env/src/pool.rs`), which start when they are first needed. We rejected a cap on the shared pool, because syncs and Raft's writes would then queue behind lookups.

These runs are of the same benchmark, with 3 x 10^7 keys and 400,000 deletes, in alternation. The load average was 60 to 140, so the rates show only that the pool is no slower.

| the leader | shared pool (`80c4248`) | fixed pool |
|---|---|---|
| threads at the end of the deletes | 75 / 71 / 86 | **37 / 36 / 36** |
| peak memory, MiB | 527 / 504 / 582 | **382 / 388 / 364** |
| CPU for a delete, µs | 73 / 75 / 72 | 74 / 66 / 62 |
| deletes a second | 9,761 / 10,127 / 8,859 | 9,643 / 14,781 / 17,422 |

Two large runs in [The record of those runs](../runs/scaling-runs.md#a-voter-that-falls-behind) each show about a million failed requests. They were not a fault of lookahead or of catching up: the
cluster was overloaded, and the load generator counts a request as failed once it is 10 s overdue.

## No lookup beside Raft

A GET used to look its key up on the thread that took the request, and any such thread could be running Raft. With a cold index, a
few reads could thus hold up heartbeats. Those threads now try the caches alone (`View::get_cached`), and pass a miss to a
thread that may wait. A cached lookup can still wait for the memtable's lock, so Raft's task has its own thread too.

([Event loops](event-loops.md) have since replaced it.) That thread is for isolation, and it is not free. Two sets of five on the same crowded machine, in alternate runs:

| | shared threads | a thread of its own |
|---|---|---|
| 200 writes a second: the leader's CPU for each, µs | 458 / 582 / 590 | 624 / 513 / 742 |
| 10,000 a second: the same | 33.2 / 35.0 / 31.8 | 36.4 / 34.2 / 33.7 |
| 10,000 a second: put p99, ms | 29 / 18 / 29 | 35 / 34 / 62 |

The CPU's ranges overlap. The tail was worse in every pair, as one would expect of more wake-ups with three runnable threads for each core.

The simulator reads ahead in two seeds of three, and checks every cached answer against its model of the index.
