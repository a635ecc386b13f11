# Failing real servers under load

**What holds now.** Two things fail real servers under load and check every recorded answer: the tests in `tests/cluster/faults`,
and [the black-box checker](../../tests/blackbox/PROMISES.md), which this entry calls *the audit*. The checker was written from the
documents alone. After the first section, this entry is a diary of their runs and of the reviews of changed tests, so each section
describes the commit that it names.

The simulator has no real sockets, files or threads, so it cannot vouch for the shipped program under load.
Five tests in `tests/cluster/faults` therefore run 25 processes, record every request and answer, and check
the record. The short forms are part of `cargo test`. The long forms are:

    SHARDWRIGHT_LONG=1 cargo test --release --test cluster faults -- --nocapture --test-threads 1

Their figures are from loopback on one 32-core machine with one disk, which was busy
throughout (a load average of 80 to 330). So the times are pessimistic, and "the full rate" was low.

## Checking a history

Each request is made once, at one server, so that it is known which writes are in doubt. A value is
named by the MD5 of the bytes that the client sent or received, never by what a header claims.

- **By positions.** The log claims an order, so no search is needed: each answer must be right at a
  position no earlier than any that a client had been shown when it was asked, and each line must
  come from a request of its own. This covers all keys at once.
- **By `porcupine-rs`,** key by key, without positions. Running out of time is a failure. Unanswered
  writes that took no effect are left out, and the contended keys change every 400 uses, since each
  write in doubt can double its search.

The simulator has the same two checks, but they are not shared: it keeps a copy of the store for each
position, which suits hundreds of writes and not a hundred thousand.

Fifteen doctored histories are caught. So were three flaws planted in a copy of the real server, one
run each: vouching for shares not yet held (pruning races: a value was unreadable in the second
round), skipping the read index (churn: a stale read), and applying a batch twice (failover: no new
write succeeded).

## Failover with a long tail

A proxy that holds back Raft's acknowledgements would hold back pings and proposals too, since they
share a connection, and the leader would resign. Instead a small preloaded library makes `fdatasync`
hang in the Raft log's directory on 13 servers. The leader goes on appending, one acknowledgement
short. Before it and 11 others are killed, the test reads the logs of 12 survivors from their disks,
and finds every write of the tail above their commit indexes. Afterwards each must be in the log once,
beyond any position applied before the kill, and is read back from the 13 and compared. About half
came through servers that died, so they can only have been inherited.

| writes of 4 KiB in the tail | uncommitted batches | from the kill to a new write's acknowledgement |
|---|---|---|
| 100 | 85; 78 | 104 ms; 26 ms |
| 1,000 | 203; 199 | 139 ms; 75 ms |
| 10,000 | 646; 373 | 237 ms; 105 ms |

These are two runs, at load averages of about 190 and 80. The limit is 2 s. Two things favour them: a
killed process closes its connections, so nobody waits out the election timeout as they would after a
power cut; and the survivors already have the tail, so it need not be sent again.

The short form has a tail of 5,000 and an election timeout of 5 s, so that a slow machine keeps its
leader. Five runs took 216 to 663 ms. One, at a load average above 200, took 6 s. That looks like a
first election that failed and was repeated after a whole timeout, but its logs were not kept.

## Pruning races

128 clients write without rest. Three to eight disks hang, until the Raft log shows packs at a level
that high. They catch up, a file of shares is seen to go, other disks hang, and 12 of the sound servers
are killed. Every live value is then read from the 13. The dead return during the next round.

In 20 rounds, 98,219 writes of up to 64 KiB were acknowledged, packs reached levels 3 to 8, and 2,721
to 5,762 values were read after each kill. None was lost or altered. An earlier 20 rounds, in which
the stragglers were never restarted, passed too.

## Churn

Servers reach each other through a proxy that can cut any link in either direction. The faults are
crashes, pauses, clean, one-way and partial partitions, and a crash followed by a pause of the next
leader, each of 1 to 12 servers. A fault does not end until writes have been acknowledged during it.

In 10.2 minutes there were 133 faults, 100 of them at the leader. 47,617 writes were acknowledged,
7,938 were refused on a condition, and 2,006 got no answer, of which 777 took effect; 50,414 reads were
answered. Both checkers passed, all 25 logs agreed, and no server mistook its disk for an old one. The
longest time with no write acknowledged was 4.3 s. That includes the clients' own timeout of 3 s at
servers that were paused or cut off, so it is no measure of failover.

## Gateways that die or pause

First 13 disks hang, so that four gateways' packs reach the other servers and get no further. The
gateways, the leader among them, are killed or paused, and every share must be freed while they are
still away. Then four at a time are struck under load, with values of up to five packs; some return
before they are fenced and some after. At the end everything is deleted, and no share may be left.

## The long forms again, on the fast paths

All five passed at `28b0497`, on the same busy machine (a load average of about 80).

| test | result |
|---|---|
| failover | a new write after 63, 26 and 683 ms, for tails of 100, 1,000 and 10,000 |
| pruning races | 20 rounds, 77,028 writes, packs at levels 4 to 9; everything read from the 13 each time |
| churn | 154 faults in 10.4 minutes, 117 at the leader; 96,404 writes and 95,503 reads |
| gateways that die, and that pause | 56,136 and 10,593 writes; no orphan was left |

The pruning races ran as fast as their clients could there, which is far below the peak of a quiet machine.

## The pruning race at saturation

    SHARDWRIGHT_LONG=peak cargo test --release --test cluster pruning::twelve -- --nocapture

This form has 2,048 clients in a closed loop, values that average 64 KiB, files of 16 MiB, and four seconds
of load before each round's first fault. Ten rounds passed: 684,114 writes were acknowledged, packs reached
levels 4 to 8, and 17,595 to 55,578 values were read from the 13 after each kill. The rate was 2,430 to 8,268
writes a second before the faults, and 1,498 to 7,216 from the first fault to the kill. That was all the
machine had to give, at a load average of about 100; a quiet one takes 7,000 to 13,000 on disk.

The first attempt ended without a verdict in its third round. All 2,048 clients shared the four contended
keys, and porcupine ran out of time on one of them. Now the usual 128 contend, and the rest write new keys.

## Caches

A server's memory can answer for a value that the disks have lost. That first showed as a test which
wanted a 503 and got the right bytes. So every test of what the disks hold turns the caches off. Those
in which an answer would be the mistake (churn, a deposed leader, no majority) leave them on.

## Fuzzing

`crates/node/src/fuzz` mutates sound examples: every frame of a working cluster, and records and rows.
With `SHARDWRIGHT_FUZZ=20`, 1,023,831 mutated frames and 950,993 mutated records decoded and were acted
on. Nothing panicked, and no allocation exceeded the largest frame. It found one [bug](../bugs/earlier.md).

Its first version was wrong twice. Deleting one byte of a ping makes a well-formed accusation of an
old disk, which a server rightly believes of a peer; such lies are now left out, like lies in Raft's
messages. And a mutated request kept its id, so its refusal was taken for the real answer, and no
write could succeed.

## Large uploads that all time out together

`twelve_empty_disks_are_refilled_under_load_though_they_crash_again_halfway` once timed out while writing
its first values, at a load average near 290. Making them smaller was a mistake, and was undone: it
hid a weakness of the gateway. Uploads took turns, pack by pack, at `packs_in_flight` slots, however
small the packs. So they all finished late together, the client gave up on them all, and its retries
started from nothing.

With 5 servers, `delay_ms = 70`, packs of 32 KiB, 32 uploads at once and a client timeout of 30 s
(one run each):

| values | `packs_in_flight` | acknowledged |
|---|---|---|
| 64 of 512 KiB | 2 | none in 50 s |
| 1,024 of 32 KiB | 2 | 694 in 50 s |
| 64 of 512 KiB | 32 | all in 4.9 s |

The slots have been replaced by a window in bytes, `dispersal_bytes`, so small packs no longer wait for
round trips. `many_large_uploads_over_slow_links_all_finish` tells this story in virtual time, and fails
with a window of two packs. Uploads still share the window in turns: serving the oldest first is untried.

## The audit, on one machine

[The audit](../../tests/blackbox/PROMISES.md) is a client and checker written from the documents alone. Ten runs
made about 1.5 million requests, and found no violation of safety. Two other results stand out:

- With 2 of 25 servers down, the disks held 3.57 times the live bytes, under the whole-fragment code.
- Twelve wiped servers took 77 s to recover, at a load average of 180. The audit's own limit is 60 s.

## The audit again, on one machine

Both were tried again with the limits unchanged, after the layered code and the new repair. Eleven runs
made 1.95 million requests, and none found a lost write or a wrong answer. Two or three clusters ran at
once. Each kept 2.3 GB live, and ended by reading every live value from 13 servers started cold.

| commit | options of `audit run` | requests | disk / live | slowest recovery of 12 wiped (load average) |
|---|---|---|---|---|
| 77ceacb | `--seed 3 --seconds 200` | 324,576 | 2.09 | 13.5 s (113) |
| 77ceacb | `--seed 4 --seconds 200 --uncached` | 266,584 | 2.21 | 19.5 s (134) |
| 77ceacb | `--seed 5 --seconds 200 --uncached` | 244,220 | 2.17 | 21.3 s (164) |
| 77ceacb | `--seed 3 --seconds 180`, only the three faults that wipe under load | 235,625 | 2.22 | 21.9 s (168) |
| 28b0497 | `--seed 6 --seconds 130` | 274,085 | 2.18 | 13.0 s (105) |
| 77ceacb | `--seed 15 --seconds 50 --away 2` | 134,578 | 2.16 | |
| 77ceacb | `--seed 11 --seconds 60 --away 4 --uncached` | 86,896 | 2.38 | |
| 77ceacb | `--seed 12 --seconds 70 --away 4 --away-after 40` | 42,717 | 2.36 | |
| 77ceacb | `--seed 13 --seconds 70 --away 4 --away-after 50` | 60,389 | 2.37 | |
| 77ceacb | `--seed 14 --away 4 --away-after 20 --with-surplus` | 178,431 | **3.39** | |
| 28b0497 | the same | 106,565 | **3.08** | |

The first five passed all twelve checks. Twelve servers were wiped 18 times, and were always back within
22 s, at load averages of 52 to 202. That is with at most 2.3 GB live: the time grows with the data.

**The last two runs break promise 5 as it is worded.** For 15 s, 12 servers were down, so each
of the others stored every value whole. Then four of those died and the 12 returned. The cluster said
`settled` with four down. In the first run the 21 that were up held 2.14 times the live bytes, and the four
dead ones another 1.25 times, which nothing can prune until they return. The promise counts all the
directories; it can hold only for those of servers that are up. That is now one of [its stated limits](../../docs/limits.md).

## The audit, on 25 machines

At the baseline commit d21590e, 25 separate machines of 2 cores each ran for about 6 minutes under the
audit's load of 15 MB/s. The faults were:

- power cuts that dropped unsynced writes: 12 machines, the other 12, all 25, and 12 again during 5% loss;
- two-way, one-way and three-way partitions;
- round trips of 2, 5 and 20 ms, and packet loss of 1% and 5%;
- one disk capped at 20 operations a second for a minute;
- two machines replaced by empty ones. Both rejoined as incarnation 2.

There were 235,836 requests, and 79,967 entries in the log.

| check | verdict | evidence |
|---|---|---|
| `durable` | passed | 84,097 acknowledged writes; 15,021 live values read at the end |
| `unaltered` | passed | 44,828 whole values, 20,508 ranges, 28,428 heads |
| `survives` | passed | 397 reads with servers down; one window with writes acknowledged |
| `linearizable` | passed | 70,024 puts, 10,094 deletes, 14,318 appends, 54,903 gets, and other reads |
| `conditions` | passed | 12,554 took effect, 9,883 were refused |
| `one_order` | passed | 694,635 entries compared; 4 further servers gave the whole log |
| `refusals` | passed | 12,776 writes answered 4xx |
| `at_most_once` | passed | 1,010 writes in doubt, of which 156 took effect; 3,456 appends retried |
| `needs_majority` | passed | 41 reads and 56 writes reached a server without a majority |
| `disk` | passed | 2.01 times 2,257 MB, measured once |
| `no_false_404` | not exercised | no read got a 5xx, because the clients gave up first |
| `recovers` | not exercised | only the one-machine runner judges it |

### Again, after the fast paths

At `28b0497`, for about 4.5 minutes at 40 MB/s, with the readers' caches off: the same power cuts and
partitions, 20 ms of delay, 1% and 5% loss, a power cut of a server whose disk was capped, and one machine
replaced. There were 374,460 requests. The same ten checks passed, on 131,573 acknowledged writes, 2,211
in doubt and 20,926 live values read at the end; disk settled at 2.14 times 2,394 MB. The same two were not
exercised, though each of the 27,280 answers of 404 or 410 was checked against the history.

## The audit of everything else

The promises were listed afresh from the documents. The audit lacked nine that faults could break: uploads in parts,
copies, batches of deletes, expiry, follows, withdrawn rights, graceful stops, replaced machines, and sets that come
and go. Completions, copies and batches are recorded as the puts and deletes that they amount to, so the twelve older
checks judge them too. The old load and limits are unchanged; the new load is a further process.

Each run dealt every fault once (`--whole-deck`), two runs at a time, at load averages of up to 156.

| commit | servers | options | data in | requests | writes acknowledged | disk / live | checks passed |
|---|---|---|---|---|---|---|---|
| 53876be | 25 | `--seed 81 --mb-per-s 80` | disk | 332,921 | 115,424 | 2.18 | 20 of 20 |
| 53876be | 3 × 9 | `--seed 82 --uncached` | memory | 285,926 | 99,971 | 1.96 | **19** of 20 |
| 53876be | 3 × 9 | the same, on other ports | memory | 392,663 | 139,750 | 1.95 | 20 of 20 |
| a4639bf | 2 × 25 | `--seed 83 --mb-per-s 80` | memory | 451,893 | 158,530 | 2.17 | 21 of 21 |
| 61abda8 | 25 | `--seed 84 --mb-per-s 80 --uncached` | disk | 508,393 | 174,508 | 2.28 | 21 of 21 |

`follows` came after the first three. The slowest recovery took 17.4 s, and the slowest drain, of about 100 MB, 4.3 s.

**The one failure was `recovers`:** a restarted server exited with `Address already in use`. The record shows
answers that were not HTTP from its port, while it was dead, so another program had that port. The audit's ports lay
in the range from which the tests take any block that is silent, and tests were running. The audit now starts at
21000; the check is as it was. This also showed that binding does not reserve the S3 port until the server listens,
up to 3 s later. A server that loses it in between exits with that error, and can be started again.

## Several sets

The tests in `tests/cluster/sets` use the same recorder and checkers, mostly on three sets of five: the
voters, a set that something happens to, and one that looks on. One has sets of 25, with 12 down in each
and then 12 of each set's 13 holders wiped. Which set took a value is told from the sets' live bytes in
`status`, so the tests need nothing that an operator lacks.

Together they took 56 s on the 32-core machine, at a load average of about 100, and 423 s on two of its
cores, which were busy too. They found a subscriber that locked itself up and a 507 while a set was
empty ([bugs](../bugs/earlier.md)), and showed the orphans of a dead guest whose own set had no majority left to fence
it. We expected the cure for the last to fence a guest in the middle of a slow upload. It does not, and the
test that was to show it has stayed.

The proxy cannot cut every connection between sets, since most addresses come from the catalog. It cuts
those within a set and those from a subscriber to a voter. Partitions between two other sets are not tested here.

The audit ran once with `--sets 2 --seconds 360 --mb-per-s 15`: 50 servers on that machine, at load averages
of 90 to 280, with all twelve kinds of fault. Rot was dealt first, to two servers of each set, and those counted
among the 12 from then on. There were 416,682 requests, and all twelve checks passed: 129,915 acknowledged
writes, 9,300 in doubt, 22,422 live values read at the end, 22 writes through a set without a majority, and
308 recoveries. Disk settled at 2.07 times 2,309 MB.

## Everything again, by a second reader

These runs were made and read by someone who wrote neither the system nor the audit. Each was made once, with
a new seed, at `8d67729`, and none failed. They precede `e4a745b`, which changed when checkpoints are taken.

Two further runs, at `86df860` with seeds 104 and 105, never started: two other audits had the same ports. For 90 s
their servers held 12 ports of each of those audits. Nothing keeps two audits apart but `--port`.

### The audit

| where | servers | options | requests | writes acknowledged | in doubt | read at the end | disk / live | checks passed |
|---|---|---|---|---|---|---|---|---|
| one machine, on disk | 25 | `--seed 101 --mb-per-s 80` | 492,176 | 174,426 | 3,159 | 21,734 | 2.28 | 21 of 21 |
| one machine, in memory | 3 × 9 | `--seed 102 --uncached` | 319,940 | 111,867 | 2,163 | 15,525 | 1.87 | 21 of 21 |
| 25 machines | 25 | `--seed 103 --mb-per-s 40`, caches off | 356,613 | 123,285 | 2,254 | 17,521 | 2.06 | 17; 4 not exercised |

The first two ran at once and dealt the whole deck. Their slowest recoveries took 15.6 and 6.8 s.

The 25 machines had 2 cores each, and the client another machine. In five minutes they met:

- power cuts that dropped unsynced writes: 12 machines, the other 12, all 25, and 12 during 5% loss and 10 ms of delay;
- two-way, one-way and three-way partitions, a pause of 12, and a SIGTERM;
- 12 wiped disks; one of those machines was then destroyed, and an empty one took its address.

Then all 25 lost power again, and every live value was read from 13, of which 12 were the refilled ones.
`recovers`, `stops`, `replacement` and `sets` were not exercised, since only the one-machine runner judges them.
The servers' logs show no error, no panic and no start that was not asked for.

### The long forms

    SHARDWRIGHT_LONG=1 cargo test --release --test cluster -- faults:: sets:: --nocapture

All 27 tests passed, side by side, in 852 s. They draw their faults afresh each time, and have no seed.

| test | result |
|---|---|
| failover | a new write after 66, 30 and 57 ms, for tails of 100, 1,000 and 10,000 |
| pruning races | 20 rounds, 151,899 writes, packs at levels 4 to 10; 4,209 to 25,005 values read from the 13 |
| churn | 133 faults in 10.2 minutes, 96 at the leader; 61,353 writes and 61,876 reads; at most 4.1 s without a write |
| gateways that die, and that pause | 59,321 and 13,318 writes; no orphan was left |
| subscribers, while relays and leaders fail | 54,524 writes and 41,990 reads |

The pruning race at saturation then had the machine to itself for its ten rounds, and passed: 1,132,551 writes were
acknowledged, packs reached levels 3 to 8, and 32,019 to 217,645 values were read from the 13 after each kill.
Before the faults the rate was 7,045 to 10,821 writes a second in nine rounds, and 3,673 in the second, which
followed the largest round. From the first fault to the kill it was 2,467 to 7,786.

### Two changes to the audit

**The move to other ports was sound.** In the failed run of seed 82, port 15139 gave three answers that were not
HTTP: one before server 26 could have been listening, and two after it had exited. No other server of that audit, or
of the one beside it, had the port. Server 26 was then alone in one of the tests' blocks, and had been dead for 10 s,
so the block was free for a test to take. That a test took it is inferred: the record does not name the owner.
The change moved a default and nothing else, and an exit with a sound disk still fails `recovers`.

**Starting by `cluster init` is as strict.** No check or limit depends on how the servers are started, and now their
exit statuses are seen too. The audit no longer runs `cluster up`, which `tests/server_commands.rs` covers without load.

## Two audits on the same ports

Two runs at `86df860`, after the change to checkpoints, have no verdict: `--seed 201 --mb-per-s 80` on 25 servers, and
`--seed 202 --uncached` on 3 × 9. After 41 s a second pair of audits was started on the same ports, and its servers took
those of servers that had just been killed. Ours then exited 397 and 394 times, always with `Address already in use`,
which `recovers` counts as a violation. The runs were interrupted after 151,127 and 120,856 requests, so no check was
made, and they say nothing about that commit. Audits that run at once need a `--port` each.

## The last audits

On one machine, for part of the time beside the test suite.

| code | servers, seed | requests | writes acknowledged | checks |
|---|---|---|---|---|
| `86df860` | 25, 301 | 383,882 | 131,028 | 21 of 21 |
| `86df860` | 3 × 9, 302 | 349,721 | 123,207 | **20 of 21:** a replaced machine [exited with status 1](../bugs/earlier.md#found-by-the-last-checks) |
| with that mended | 3 × 9, 302 | 467,559 | 167,007 | 21 of 21 |
| `cdee989`, the last change | 3 × 9, 303 | 530,829 | 192,097 | 21 of 21 |

The third run did not meet the race that the second had, so it shows only that the fix broke nothing.

## After lending and slow clients

The promises were listed afresh from the documents, by someone who had not read the source. The audit lacked three
that faults could break: slow downloads and slow uploads while memory is short, and values lent with 12 down. It also
stopped writing lasting segments once it had its 2.1 GB, so a late spell with 12 down could leave no large value to
lose. The [new checks](../../tests/blackbox/PROMISES.md) add two processes to the load, and one fault before the deck. The older
checks and their limits are unchanged.

Each run was made once, at `60e3458`, and none found a violation. The first two ran at once and dealt the whole deck, at
load averages of up to 69. Their seeds were used above too, but with other code and a smaller load.

| | one machine, on disk | one machine, in memory | 25 machines |
|---|---|---|---|
| servers, seed | 25, 301 | 3 × 9, 302 | 25, 303 |
| options | `--mb-per-s 80` | `--uncached` | `--mb-per-s 40`, caches off |
| checks passed | 24 of 24 | 24 of 24 | 20; 4 not exercised |
| requests | 517,439 | 494,140 | 354,929 |
| writes acknowledged | 176,734 | 175,338 | 121,617 |
| writes in doubt | 3,986 | 3,805 | 2,402 |
| live values read at the end | 21,456 | 21,947 | 17,251 |
| disk / live | 2.22 | 1.87 | 2.04 |
| slowest recovery | 16.5 s | 11.1 s | |
| slow downloads: whole, cut short | 1,260, 216 | 1,005, 291 | 1,080, 212 |
| slow uploads: acknowledged, abandoned | 344, 39 | 290, 38 | 324, 42 |
| packs lent | 588 | 216 | 346 |
| large values written with F down, and read with one holder left | 147 | 165 | 140 |

The 25 machines met [the same faults as before](#the-audit). There, 12 of the 13 holders lost power while the large values
were being written, and stayed down for the reading; on one machine all 13 were killed, and 12 then wiped.
`recovers`, `stops`, `replacement` and `sets` were not exercised on the 25, since only the one-machine runner judges them.
No server's log shows an error or a panic.

- **Memory was short.** On one machine, a crowd asked its server for over twice the memory for reads. The server reported
  at most 85 MiB of 128 taken for reads, and 48 of 96 for writes, which is where spilling begins. No metric counts
  reclaims or spills, so that they happened is inferred.
- **Why downloads were cut** is not judged, but was looked into for the first two runs. For 144 the value had been
  overwritten or deleted, and for 315 their server had been struck. The other 48 were stalled at a server whose set was
  drained. It exited within 2 s of their start: unlike one that is told to stop, it did not wait for slow readers.
  Their bytes were right, and no promise forbids it.
- **The new check of abandoned uploads was wrong at first.** In a trial it took the load's own deletes of those keys
  for the uploads having happened. None of their values was in the log. It now looks for puts, and a test holds both cases.
- **Not exercised in any run:** what the audit lists as promised but not checked.

### The check of slow uploads, by a second reader

The correction was sound: an abandoned upload is still caught if all or part of it is logged. But the check was narrower
than its promise. The record of seed 301 was doctored in eleven ways, and `slow_uploads` caught four. Only other checks
caught the other seven, among them a refused upload that was stored, part of one in doubt, and an abandoned one that could be read.

It now judges every slow upload by its key, and catches all eleven. Its first draft wrongly compared ranges with the whole
value's digest. The two one-machine records were judged again, and still pass 24 of 24. That of the 25 machines was not kept.
The threshold of half the memory stays: spilling begins there, and it decides only whether the check counts as exercised.

### Power cuts and partitions with several sets

One run, at `60e3458`: 3 × 9 servers on 27 machines of 2 cores, `--seed 7101 --mb-per-s 40`, caches off, with the stricter
check. The faults were [those of the 25 machines](#the-audit), striking four of every set where those struck 12.
In addition, the third set was cut off from the other two for 15 s.

There was no violation: 20 checks passed, and the four that only the one-machine runner judges were not exercised.
Of 579,476 requests, 207,224 were acknowledged writes, and 2,517 writes were in doubt. 196 packs were lent, and 415 slow uploads
acknowledged. Disk settled at 1.89 times 3,111 MB. After a last power cut of all 27, the 26,432 live values were
read from five of each set, four of them refilled. No server logged a panic or anything at the level of an error.

In 13 s of the cut, the third set's servers gave only 503s, 403s or no answer, while the others acknowledged 1,315 writes.
A partition between two sets that both still reach the voters was not tried.

### The long tests, once more

At `60e3458` all 27 passed, in one run. The ten minutes of churn had 147 faults and 83,038 acknowledged writes, and went at most
3.1 s without one. The ten pruning races at full speed passed too, on 1,055,225 writes, at 4,900 to 11,500 a second.

## Tests that changed with recovery and full voters, by a second reader

Every change to an existing test since `cc99681` was read against the promise that it guards.

| change | verdict |
|---|---|
| Connections beyond the limit evict others; a stalled reader | As strict. The limit is still seen to hold, and the hang-up is now observed directly. |
| Known rot is kept until it is replaced | It had stopped checking that the rot is remembered under load. That is restored. |
| `settle` releases what was set aside | Sound. Keeping it until then has tests of its own. |
| 80 bytes a pack beside layer 0 | Sound. A frame's header grew by 10 bytes, and the smallest layer that could be left has 420. |
| Two writes for each commit of the Raft log | It would have let a second sync pass. Syncs are now bounded by themselves. |
| The index's tests flip another byte, and call `compact` and `drop` | As strict. |
| A subscriber that missed shares may rejoin; a killed process cannot touch its disk | Sound. Neither excuses a loss. |
| The staging of the forgotten vote | Sound. With the comparison of runs taken out, it fails with `it was elected`. |
| The fault budget in place of `is_witnessed` | Stricter, and it asks no witness. Beyond the budget it allows 1 s of silence, though the promise allows 5. |
| Shortened history, on the server's word | Replaced. The oracle now weighs the rows that go, and a refusal must name a line that really went. |
| Any full voter that lags is excused | **It hid [faults of the server](../bugs/earlier.md#found-by-a-stricter-check-of-full-voters).** The excuse is now narrow, and rests on the disks and the requests. |
| A trim of history before recovery | Deletes alone must now make room for puts again. The trim comes afterwards. |
| "Refused too early" judges disk use | Accepted. With the simulator's tiny blocks, keys were only 15 to 50% of a full disk. The test with real processes counts keys. |
| The snapshot is filled only if it has small pages | Sound. One page leaves no moment at which to fill the disk. |
| Keys of 300 bytes, not 1,000 | Accepted, with a doubt. With 1,000, a voter used up its reserve of about 64 KiB during the deletes in 1 of 15 seeds. |
| A ballast of 4,000 bytes, not 8,000 | Sound. With 8,000, 15 seeds of 15 pass too. |

After the fixes, 172 seeds with `--fill` passed, of which 127 reached the ending; a run with a harmed voter skips it. A sweep of
1,000 is still owed. When the leader is made to ignore its slowest follower, the ending now fails within 11 seeds.

Three servers were also run on tmpfs mounts of 24 MiB, before these fixes. They took 13,854 empty objects with keys of 1,000 bytes,
and then answered 507. Every server served reads, also after all were killed, and twice more when another file had taken the last byte.
With that file gone, every delete succeeded. After another restart each disk had 19 MiB free, and writes succeeded.

## The audit at the fault bound

Random faults had missed every loss in recovery, so the audit now deals [five aimed faults](../../tests/blackbox/PROMISES.md#aimed-faults)
before its deck. It also kills and pauses servers while small writes are being forwarded, and tries the monitor token.
The promises were listed afresh by someone who wrote none of the server. One older check changed: a server may stop
while its shares are unreadable, if it gives that reason, as the runbook says it does. No server did so in the runs below.

### The aimed faults against the old server

Each fault was dealt by itself to five servers built from `cc99681`, with seeds 1301 to 1306.

| fault | result |
|---|---|
| `restore_an_old_disk` | The first run, in which the sound holders started at once, lost nothing. In a second they started a second later, and were not back in service after 60 s. That run was stopped before its record was checked. |
| `rot_the_end_of_a_log` | Acknowledged writes were lost: `durable`, `linearizable` and `at_the_bound` were among the checks violated. |
| `start_without_indexes` | The cluster did not serve again. |
| `forbid_all_shares` | Values could not be read afterwards: `durable` and `survives` were among the checks violated. |
| `find_a_lost_disk` | The cluster did not serve again. |

### The runs

Each run was made once, on one busy machine, with the data in memory and `--uncached --mb-per-s 25 --whole-deck`.
None found a violation, and no server logged a panic or an error. The last two ran side by side. To save time, the third left out
five faults of the deck: `wipe`, `roll_back`, `leave_one_holder`, `wipe_then_rely_on_them` and `kill_all_and_damage`.
It left out `revoke_behind_their_backs` too, so its rights were withdrawn only by the ordinary load.

| | first | second | third | fourth |
|---|---|---|---|---|
| commit | `a1b1b64` | `a1dd6db` | `a5da2a6` | `a5da2a6` |
| servers, seed | 25, 1311 | 3 × 5, 1312 | 25, 1321 | 3 × 5, 1322 |
| checks passed | 27 of 27 | 27 of 27 | 27 of 27 | 27 of 27 |
| requests | 666,760 | 920,801 | 442,455 | 837,111 |
| writes acknowledged | 221,135 | 329,922 | 145,853 | 310,529 |
| writes in doubt; of those, took effect | 6,934; 637 | 3,776; 485 | 4,910; 434 | 3,410; 379 |
| live values read at the end | 26,145 | 38,246 | 18,824 | 35,625 |
| log entries compared | 2,730,629 | 4,382,555 | 1,865,717 | 3,737,480 |
| requests that reached a server without a majority | 2,327 | 608 | 2,205 | 622 |
| disk / live | 2.27 | 1.84 | 2.26 | 1.85 |
| writes acknowledged after the old disk was copied | 54 | 215 | 134 | 30 |
| writes acknowledged just before a log's end rotted | 39 | 219 | 127 | 233 |
| shares that could not be read while they had mode 0 | 75,863 | 29,433 | 65,730 | 28,794 |
| writes forwarded after a kill; after a pause | 8,947; 6,581 | 3,021; 1,773 | 11,436; 6,107 | 11,184; 1,793 |
| writes that their gateway packed again | 518 | 233 | 430 | 160 |

These runs had no partitions, power cuts, I/O errors, full disks or diverged histories, and measured the disks only with every
server up. Each dealt each aimed fault once, which is too few to rule out a rare race.

### Replaced tests, by a second reader

- **A truncated log.** The test now demands that no second history is written and that nothing is lost. That is stricter than
  demanding a report.
- **A zeroed tail.** The replacement was weaker than the test before it. Once the fork was reported, it did not check that a restart
  remembers it or that both histories can be read. That is the usual outcome: a zeroed tail made a fork in three tries of three.
- **The minority's history, read by the runbook.** The method is sound, and covers two sets as well. But the test no longer read
  the values from before the fork on that side, nor waited for it to settle.
- **The frame fuzzer.** A voter that lies about its history is outside the promises, so the change is sound, and it now shows that
  another set cannot halt a voter. Those mutants now stop at the check of their sender, so they no longer reach the comparison of histories.

Both weaknesses had been mended by `a5da2a6`, and the second reader read that change too. They hid no bug that we know of: at `a1b1b64`,
in four forks of five servers made by a separate script, the runbook gave back every value of either side, the earlier ones included.

## The forgotten vote's slow write

`a_vote_that_an_old_disk_has_forgotten_does_not_elect_a_leader` failed on seeds 107, 237 and 258 of the first 300, because its write
outlasted 3 s. The servers were not at fault. The simulator's client stops after one piece of an upload in twenty, and on those seeds it stopped for 6.6,
4.0 and 3.3 s, before the gateway could begin to disperse the value. That write now comes from a client that does not stop. The limit of 3 s and every
assertion are as they were. The story then passed 1,000 seeds, and with the comparison of runs taken out it still failed with `it was elected`.

## Tests that changed for keeping a year, by a second reader

Every change to an existing test since `67f1b9e` was read, and a fault was planted where reading left a doubt. Five checks were too weak, and have been mended.

| change | verdict |
|---|---|
| The forged snapshots are tables, not pages of rows | **Weaker.** None had keys out of order, which once made a follower panic. `a_table_whose_keys_do_not_ascend_is_refused` restores that, and is the only test of the index that fails without the check. |
| Dead bytes are bounded by `value_bytes`, not by the pack's length | **Weaker.** A table of contents is not dead, but the server's word was taken for its size: packs that were padded to twice their length passed 60 seeds. The simulator now decodes what follows the values, and catches the padding at seed 0. |
| An empty first set may be draining | **Weaker.** A first set that was drained unasked passed 60 seeds. The operator or the settings must now have asked for it, and that fault is caught at seed 1. |
| The log that follows a slow snapshot reaches five tails, not ten | **Weaker** than it had to be. Ten are restored, and the story fails if the archive stops at seven. |
| Lost disks are reported whoever seems to lead (`09d966a`) | It mended the server and changed no test. But 600 seeds passed with it undone, so it now has a story, which fails without it. |
| The forgotten vote's client does not pause | As strict. With the comparison of runs taken out, the story fails with `it was elected`. |
| The stalled gateway's last chunk is held back | As strict. The staging had a race, and the assertions are unchanged. The story fails if the download ends at the stall. |
| The story of a slow volume writes without the simulator's client | Sound, since that client may pause for 8 s. The story fails if clients' packs wait for the volume. |
| `write_volume` writes one value at a time | Sound. Merging leaves packs of very unequal sizes apart by design, and these tests need exactly one volume. |
| A doubtful server's incarnation is read from its disk | Sound. The simulator had taken an earlier rejoin for a recovery from a later fault. The server still counts among the F failures. |
| `is_stranded` takes the index's size from the manifest | Stricter. That size is smaller than the directory's, so fewer voters are excused. |
| The share store's model counts all files, and syncs all directories | As strict. The count is still exact and now covers hints, and the sync only prepares the next step. |
| A copied index's files include those that list its tables | As strict. The count is still exact. |
| Tables that were written while the directory was away | As strict. It fails if an install does not look for its files. |
| The five-minute absence has three servers, not five | Accepted. It passes with five too, and with three the late voter is needed for a majority. |
| The tests of a search that finds too many, of pages that must continue, and of a dropped replacement are gone | Obsolete with their code. Their successors cover a search in pages, a list in pages, and copies that are refused or discarded. |
| Draining the first set is no longer refused | Obsolete by design. The refusal to drain the last active set is tested instead. |
| The full cluster's volumes have shares of 3 MiB, not 7 | Justified, but narrower. The quota leaves 4 MiB free, so the old form passed only while a share could overrun it. That form then failed, and was restored once [compaction could overdraw a quota](../decisions/unequal-disks.md). The new form passed 2 runs of 2, and failed 4 of 4 when a round was not sized by the room left. It does not guard two other parts of that fix: it passed 4 of 4 when an unaffordable pack was moved in parts, and 2 of 2 when every server compacted. |
| The story of a voter that lags slows its disk, and does not restart it (`b810d4f`) | Stricter, since the old story remains unchanged as `a_voter_that_restarts_is_recovering_until_it_has_caught_up`. With the rule on lag taken out, the new story fails and the old one passes. |
| The voter whose leader dies halfway is paused, not killed (`b810d4f`) | Stricter about lag: it fails with that rule taken out, which the old form does not. But it **lost a case**, a real process that restarts far behind and then loses its leader. `a_killed_voter_is_recovering_until_it_has_caught_up_though_the_leader_dies_halfway` restores the old form, and fails if the holder's own report of recovery is taken out too. |
| A power cut no longer leaves a simulated disk [more than full](../decisions/full-voters.md#disks-that-were-more-than-full) (`7dcaf4c`) | Sound, and as strict. The old disk gave the same room to a restored file and to the data that had replaced it, which no file system can do. The power cut is drawn as before, and drawn again only if the result does not fit. Of 20,000 random histories on a small disk, the 18,083 that fitted ended byte for byte as before, 3,116 of them with more bytes than before the cut; the other 1,917 now fit. The second draw is gentler than it must be, since it syncs whole directories and shortened files, but it only replaces impossible results. `a_power_cut_brings_removed_bytes_back_only_if_their_room_is_still_free` fails without the change, without either half of it, and if removals are made durable although there is room. |

## The audit of merging and catching up

The promises were listed afresh by someone who wrote none of the server. The audit gained [four checks and four aimed faults](../../tests/blackbox/PROMISES.md),
and now tunes the servers so that packs are merged after 3 s and the Raft log leaves memory after 128 KiB. No older check was loosened.

Each run was made once, on one shared machine at load averages of up to 204, with the data in memory and `--uncached`. None found a violation,
and no server logged a panic or an error. All dealt the ten opening faults, and the first three dealt the whole deck too. The last followed the
last fix, and had time for eight faults of the deck, so it did not exercise `stops`, `replacement` or `forwarding`.

| | first | second | third | last |
|---|---|---|---|---|
| commit | `4696872` | `4696872` | `892e348` | `9b0147a` |
| servers, seed | 25, 1502 | 3 × 5 with dedicated voters, 1503 | 3 × 9, 1505 | 25, 1506 |
| `--mb-per-s` | 5 | 10 | 10 | 5 |
| checks passed | 31 of 31 | 31 of 31 | 31 of 31 | 28; 3 not exercised |
| requests | 808,441 | 753,562 | 1,141,006 | 497,310 |
| writes acknowledged | 260,061 | 261,941 | 400,471 | 141,493 |
| writes in doubt; of those, took effect | 7,734; 850 | 3,723; 490 | 7,304; 858 | 5,052; 515 |
| live values read at the end | 33,336 | 31,875 | 47,507 | 21,563 |
| disk / live | 2.13 | 1.88 | 2.02 | 2.04 |
| MB merged; of those, with F down | 6,734; 713 | 7,180; 549 | 10,062; 928 | 3,603; 345 |
| MB of snapshots copied | 444 | 101 | 387 | 197 |
| voters that finished a copy after a source was killed | 6 | 1 | 2 | 6 |
| returns from the archive, none with a snapshot | 12 | 2 | 4 | 12 |
| answers of a voter that was behind, none of them `up` | 47 | 8 | 19 | 52 |
| expiries of values written under an earlier leader | 1,369 | 838 | 1,387 | 653 |
| files of hints spoiled | 45 | 33 | 52 | 45 |
| slowest recovery, s | 30.3 | 12.4 | 23.7 | 17.5 |

- **The new checks can fail.** Each catches doctored records. Five real servers were also run with `log_keep_ms` and `log_grace_ms` of 1 s and
  merging after an hour (`21a86e2`, seed 1504). As intended, `archive` was violated and `merging` was not exercised.
- **A trial came first** (`4696872`, 25 servers, seed 1501, 129,511 requests), with no violation. It did not exercise `lagging`, because restarted
  voters had caught up before they first answered. So `rot_the_archives` was added, and the rate of snapshots was raised from 1 to 2 MiB/s.
- **Up to 12 pages of the index were searched** in a run, always during or just after the spell in which no share could be read. In the second run
  four servers stopped in that spell and gave that reason, as the runbook says they do.
- **Not covered:** partitions, power cuts, I/O errors and full disks. The load was light and the index small, so full volumes and copies
  of large tables were not put to the test. Nothing outside a server says which values have been merged, so the checks read old values and rely on the metrics.

## Tests that changed with recovering before voting, by a second reader

Every change since `80c4248` to the tests below was read by someone who wrote none of it. The tests with real processes were read, and not run.
No check of a promise was loosened. Three gaps are marked in bold.

| change | verdict |
|---|---|
| The story of the forgotten vote lets the old disk follow the old leader before the write | As strict, and it asserts more of its own steps. **Nothing showed that it could fail.** `counting_a_forgotten_vote_is_caught` now plants `CountForgottenVote`, and the story then fails with "it was elected". |
| The stories of old disks and of hidden logs are new | They fail with `SkipRecovery` and `RejoinInHaste` planted, which is now tested. The first **passes with `InquireAlone`** (40 runs of 40), probably because the voters that were away fetch the tail in their own inquiries. Only the model checker guards that rule. |
| Old disks no longer have to come back as new incarnations (`lost_disks`, `sets/disks`) | Obsolete by design, and as strict about the promises. The tests still make the cluster depend on those disks, and read every value. |
| One voter that remembers is enough, with no wait for its witness file | Stricter, since the crash may now follow the last write at once. |
| The cases of the witness file are gone (`damage`, `failing_disks`, `versions`, `forks`) | Obsolete with the file. **Its successor on subscribers, `followed`, has no test** of rot, of a failed sync or of a newer version. It only helps to report a fork. |
| A Raft log that is cut in half keeps its incarnation | The expectation was wrong, and the old one is back. |
| The versions that must be refused are one higher | As strict. They are still the neighbours of the current version. |
| The wait for a leader before three disks are wiped (`lasting`) | As strict. It establishes what the story's name assumes. |
| The garbler spares no numbers at the start of a frame | Stricter. The stamp is gone, and a wrong generation only drops that frame. |
| The fuzzer sends mutated recovery messages in the name of another set | Accepted. They reach the parser and no further, like mutated Raft messages, since a made-up history rightly halts a voter. Only the garbler exercises their handlers. |
| `Forgotten` can report a log's last entry and term | Additions only. |
| The flaws of start-up have new names | As strict: the same kind of failure within the same 500 seeds. The test of `TrustOldShares` was removed for a while, and is back. |
| The transcripts are new | They describe the new rules, and check no promise. None shows a deferred answer or an interrupted inquiry. |
| The budget counts the fewest servers that explain the faults | Stricter where it matters. One server without links is one fault, and any number may be silent for 3 s, not 1 s. It now also counts failing and full disks, and links between two sound disks, as the fault bound does. |
| The check of progress makes one request at a time | As strict about time, and stricter about a request that hangs. The workload is lighter, and was changed after a failure: overlapping requests overloaded a server with 5 KB of memory. This check says nothing of progress under overload. |
| The check of progress excuses a set that has been removed | Sound. Such a set serves nothing, and the voters are never removed. |
| A fenced voter's old index need not be byte for byte the same | Justified, since it may compact until it hears of the recovery. The index must be there, pass a full scrub, belong to the old generation and history, and have applied no less. |

The reader also found [a leader that comes and goes](../decisions/recovering-before-voting.md#wrong-guesses), which kept a sound majority from serving for 20 s in 12 runs of 20.

## Tests that changed with retractions, full disks, fair sharing and link queues, by a second reader

These changes since `80c4248` were read by someone who wrote none of them. They were not run, and no fault was planted. None excuses the loss of a write.
One check is weaker because its promise is, and the gaps are marked in bold.

| change | verdict |
|---|---|
| `--fill` grows the disk of a voter that was left behind | **Weaker, as the promise now is.** Deletes alone had to bring back every voter, which then gave up its index. The disks, and not the voter, decide who gets room, and that voter must say that it waits. It must still catch up, serve, and end within the old bound on its disk. But it gets unlimited room, and dead shares do not count against it. Only the stories show that the room it asks for is enough, and that it frees dead shares first. |
| The two stories of giving up an index are replaced | Stricter. The voter must keep its incarnation and its index for 40 s, and come up with exactly the room that it asked for. Two excuses for a restart have left the simulator. |
| `strand` leaves room for half of the leader's index, not three quarters of its tables | As strict. It only sets the stage, with less room, and fails unless the voter then waits for a snapshot. |
| `TrustOldShares` switches off a subscriber's retraction, not the stamp | As strict. The stamp is gone, the retraction has its job, and the test still demands `not durable`. |
| `is_harmed` includes a server that has lost shares | Sound. The simulator's own act begins the fault. The server's word can only end it, and the audit of durability then counts on that server at once. `recovers` fails if the word never comes. |
| `Story::outcome` asks for the record's effect, not for the session's memory | As strict. A session no longer remembers `Uncovered`. What it does remember comes first, so a batch that was wrongly applied still shows as `Applied`. |
| The full cluster's volumes have their default size again | Stricter. This undoes `8910601`. The other tests of full disks and unequal quotas are additions. A full or failing disk now counts as a fault, as the fault bound says. |
| The tests of slow uploads, presigned URLs and connections | As strict. Those with real servers only had helpers moved, and later gained a size, since 8 MiB is no longer bulk. Two unit tests of the old grouping asserted the very behaviour that shut a key out, or an order within it; their successors and ten attacks on real servers cover the new rule. |
| The in-memory disk renames a directory | An addition, and files are renamed as before. **It is kinder than a real disk:** the rename is durable at once, and replaces a name that is taken. Its one caller does sync and does choose a free name, but no power cut can show that sync to be needed for a directory. |
| `follower` counts within the first set | Stricter. With several sets it could name a subscriber where a voter was meant. With one set nothing changes. |
| `RETIREMENT_RETRY` is 25 s, not 60 | A change to the server, and to no test. It is still over the 20 s of promise 4, and the limits of the checks are as they were. |
| `hide_files` lasts up to 12 s, `found_disk` waits 5 s more, and so does the watch for a snapshot | Needed to stay as strict, since a server now looks for its files for 5 s before it asks to rejoin. These are lengths of faults, not limits. `found_disk` **no longer finds the disk within those 5 s,** and in half of its runs it now cuts links in place of losing F more disks. The audit's `find_a_lost_disk` covers both moments. |
| The story of a gateway that stalls while it streams a value is gone, with the test of its chunks | Obsolete with streaming. A reader may still ask a gateway for a small value, and **no story stalls that gateway.** The audit pauses gateways at random, with its caches on unless told otherwise. |
| The tests of packers, of `ApplyForwardedTwice` and of forwarded writes are gone | Obsolete with forwarding. The tests of gateways that die or pause are unchanged, and the audit keeps its fault and its check that each small write happens once. |
| The tests of the pacer are replaced | They test a new rule, and no promise. The old story timed an import; **the new one believes the server's counters** of pauses. Nothing now says that one slow gateway does not slow an import. |
| A third of the simulator's uploads are bulk, not a tenth, and its links have rates | As strict. No check changed. |

## The audit of restarts

The promises were listed afresh by someone who wrote none of the server. The audit gained [three checks and six aimed faults](../../tests/blackbox/PROMISES.md), and can now
cut links and slow a disk's syncs. Two older faults had to last longer, since a server now looks for its files for 5 s before it asks to rejoin. No check was loosened.

Each run was made once, with the data in memory, `--seconds 1 --whole-deck --processes 2 --threads 8`, and two at a time on six cores of a machine
whose load average reached 156. None found a lost write or a wrong answer. The second found [a server that aborted as it exited](../bugs/earlier.md#found-by-the-audit-of-restarts),
and the last followed that fix.

| | first | second | third | last |
|---|---|---|---|---|
| commit | `668cdcb` | `668cdcb` | `3f30a9f` | `e51696b` |
| servers, seed | 3, 2201 | 5, 2202 | 25, 2203 | 5, 2202 |
| `--mb-per-s`; caches | 10; on | 10; off | 5; off | 10; on |
| kinds of fault | 32 | 32 | 32 | 13 |
| checks passed, of 34 | 32 | 32 | 32 | 27 |
| violated | | **`replacement`** | | |
| not exercised | `lending`, `lagging` | `lagging` | `snapshots`, `lagging` | seven, whose faults were left out |
| requests | 495,730 | 503,775 | 490,976 | 176,724 |
| writes acknowledged | 183,098 | 181,027 | 170,719 | 53,536 |
| live values read at the end | 18,750 | 18,840 | 18,539 | 8,820 |
| disk / live | 1.71 | 1.90 | 2.08 | 1.79 |
| first write beside an old disk with cut links, s | 2.6 | 2.6 | 6.1 | 5.7 |
| beside slow disks | 8.1 | 8.0 | 11.3 | 11.2 |
| beside crash loops | 0.0 | 0.5 | 5.7 | 3.4 |
| beside servers with few links | 2.6 | 2.8 | 5.8 | 5.8 |
| of three uploads that outlasted lost shares, acknowledged and read | 0 | 0 | 3 | 2 |
| slowest recovery, s | 23.3 | 28.5 | 50.9 | 17.5 |

- **The first two runs timed a restart too kindly,** from when the sound servers gave their status. A server keeps its port shut for up to 3 s, so
  that much is missing from their figures. The time now runs from the start of the last sound server.
- **The new faults find the old bugs.** With five servers of `80c4248`, the old disk forked the history, slow disks and crash loops allowed no write for 40 s,
  acknowledged uploads could not be read, and hidden logs ended the cluster. Only `restart_with_few_links` passed there, so nothing shows that it can fail.
- **`lagging` was never exercised,** since no voter was seen while it was behind. With 25 servers, `snapshots` lacked only its evidence of rotten archives.
- **Not covered:** `cluster recover`, `shardwright lost`, full disks, fair sharing, one-way links and power cuts. Several sets were run only while one was added and drained.

## The audit after the link queue

Each run was made once at `96c2e3d`, both at the same time, with the data in memory and `--seconds 1 --whole-deck --processes 2 --threads 8 --mb-per-s 10`.
Neither violated a check.

| | first | second |
|---|---|---|
| servers, seed | 25, 2204 | 5, 2205 |
| options | `--uncached` | `--tune link_mbit=1000` |
| kinds of fault | 8 | 15 |
| checks passed, of 34 | 27 | 28 |
| requests; writes acknowledged | 226,633; 72,674 | 353,906; 142,298 |
| live values read at the end | 11,008 | 14,825 |
| disk / live | 2.03 | 1.88 |
| slowest first write after a restart beside a sick minority, s | 11.0 | 11.0 |
| of three uploads that outlasted lost shares, acknowledged | 3 | 0 |

- **All five promises were exercised.** Neither run exercised `sets`, `snapshots`, `archive` or `lagging`, and `at_the_bound` met only two of its faults.
- **Not covered:** power cuts, full disks, one-way links, `cluster recover`, fair sharing, and a paced link with 25 servers. The audit does not count the values that
  are cut through. A separate cluster of five with the same `link_mbit` did log them.

### A breach of promise 4 that the audit missed

This has since been [fixed](../bugs/earlier.md#found-by-the-sweep-after-the-new-election), and the stories now allow that error only once, to a server that was really away. The audit was then repeated on
5 servers of `f30a9ed`, with no violation: 26 checks passed, and 8 were not exercised.

**The leader closes the session of a voter that it reaches only by a detour, every 5 s.** `fence` in `node/src/maintenance/tasks.rs` counts only direct pings. With five real servers of `96c2e3d`,
the leader's links to two followers were cut, so it alone was faulty. It stayed in office, and the follower that we asked passed `health`. From 22 s after the cut, uploads of 6 MiB that took 7 s
got 503 through that follower 8 times of 8, and never through one that the leader reached. A value of 1 MiB is refused only if a session closes while it is in flight. No answer was wrong.
The audit asks for just one write after such a cut, and the story of the detour excuses this very error.

### The last changes to tests, by a second reader

These were read and not run, by someone who wrote none of them.

| change | verdict |
|---|---|
| The test of packers and `ApplyForwardedTwice` are gone, and `forwarding` is now `small_writes` | Obsolete with forwarding. `ApplyTwice` still guards retries, and the audit's check of each write is unchanged. Its evidence is thinner: it counts the faults dealt, and no longer shows that a write met one. |
| The story of an import that yields is replaced | **Weaker.** It believes the server's counters of pauses, where the old one timed the import. It has more cases, but none shows that live writes gain. No promise rests on it. |
| Three tests of stalled uploads also use 32 MiB | Stricter. The old sizes remain, and the new one reaches the queue of bulk writes again. |
| `none_refuses` tolerates a closed session | **It excuses the breach above.** The helper serves all eight stories of isolation, and allows the error any number of times, so each would pass if every write failed in that way. Only a server that was really away for 5 s should be excused, and only once. |
| The story of a burst no longer asserts that no read is hedged | **Weaker for reads,** whose bytes have left its bound too. That bound is tighter for writes. Only a unit test of the budget now limits hedged reads on a slow link. |
| `InterruptedSnapshot` is three times as likely, and its watch may outlast the workload | No check changed, and other faults are some 6% rarer. A late strike meets no load and is lifted at once, yet counts as a fault that was reached. |
| `found_disk` cuts links in half of its runs | As strict. The other half is as before, and the same service is demanded once the links are mended. |

Three late fixes were read as well, and no fault of safety was found.

- **`forget_lost_entries`** can only lower what the leader believes of a follower. A late refusal at exactly the last acknowledged entry can still pass for the probe's, which costs a resend or a snapshot.
- **`accepts_detour`** only drops frames, and uses the same majority as the rule for sending.
- **Cut-through** never gives a pack's id other bytes: its buffer only grows, and a spill, a wrong length or a failed attempt gives up the id. A cover is dated from before the first fragment left,
  so a later retraction voids it, and a holder acknowledges only layers that have no gap below them. But an upload holds a batch open from its first byte, so each stalled one lengthens the release in
  every record of its gateway. We did not measure that.

## The audit of live video and drives

The promises were listed afresh by someone who wrote none of the server. The audit gained [five checks and five faults of drives](../../tests/blackbox/PROMISES.md), and about
10 MB/s of large segments. No check was loosened. Seven runs on earlier builds (seeds 3000 to 3006, 1.9 million requests) violated nothing.

These three were made once each at `ea9d4939`, with the data in memory, two at a time on six shared cores of a machine whose load average reached 147.
None found a lost write or a wrong answer. **The second missed the limit on recovery twice.**

| | first | second | third |
|---|---|---|---|
| servers, seed | 25, 3010 | 5, 3011 | 2 × 5, 3012 |
| options | `--drives 2 --uncached` | `--tune link_mbit=1000` | `--drives 2 --uncached` |
| kinds of fault | 11, with all five of drives | the 16 that precede the deck | the deck of 17 |
| checks passed, of 39 | 27 | 31 | 30 |
| violated | | **`recovers`, `at_the_bound`** | |
| requests | 114,110 | 527,190 | 224,641 |
| writes acknowledged | 34,578 | 180,365 | 86,643 |
| live values read at the end | 7,238 | 18,909 | 11,025 |
| disk / live | 1.97 | 1.88 | 1.80 |
| slowest recovery, s | 18.4 | **about 80** | 14.9 |

- **Both violations are slow repair.** A server that had lost `shares/`, and later a wiped one, were still `recovering` after 60 s, with 3.1 and 3.6 GB live. Each was `up` some 20 s later.
  The second rebuilt 1.08 GB in 70 s. We did not find out whether the paced link or the lack of processors held it back, and did not repeat the run.
- **`lagging` was exercised by none of the three.** No upload that outlasted lost shares was acknowledged, so `lost_shares` saw only refusals.
- **Not covered:** the mirror, zones, the rotation of the certificate authority, drives that hang, fill or turn read-only, full flash, `cluster recover`, power cuts and one-way links.

We then timed that repair by itself, on a nearly idle machine: five servers, `live` at 20 MB/s, and one server wiped of 870 to 880 MB. It was `up` after 17 s with `link_mbit = 1000` and after 8 s without, in single runs,
and `bd80ce7` took the same. So a paced link allows 50 MB/s beside a light load, and we blamed the lack of processors.

**That guess was wrong.** Seed 3011 was repeated once, at `d3e62b1a` on a nearly idle machine, and violated the same two checks, with 3.8 GB live. In its 920,125 requests there was again no lost write and no wrong answer.
The limit stood, and the bug has since been [fixed](../bugs/availability/recovering-server-got-a-tenth.md).

## Checks that had been loosened, by a second reader

Each was read against its promise by someone who wrote none of them.

| check | verdict |
|---|---|
| HAProxy and an encoder that hangs up at once | Strict. Each of 200 such writes must be sent exactly twice. |
| Honest requests during an attack | Strict about `SlowDown`, which is never forgiven. **Up to three timeouts in an attack are,** if the test's own sync took 2 s meanwhile. A server cannot claim that excuse. It could cause it by flooding the disk, but not for a fourth round. Without it the tests fail whenever the machine's disk stalls. |
| A restart beside faulty minorities | Strict: 20 s from when the disks are loaded. It times one write through any sound server, and the simulator times each of up to five. |
| The simulator's fault budget | As strict as the bound, and it goes beyond it for 4.5 s. Random runs still never have an old disk beside F voters that are silent for longer. That is F+1 faults. |
| Progress in the simulator | Strict. Three clients of each gateway write at once, and each must succeed. |
| `--fill` grows the disk of a voter that was left behind | The promise is that writes resume once there is room, not that deletes bring back every voter. But the disk was grown before writes were checked. `deletes_alone_let_writes_resume_beside_a_voter_that_has_no_room_to_catch_up` now grows none. |
| Drives that are swapped or return | Strict. They must take new volumes, which are read after a restart with F others down. |
| The audit's `recovers` | Strict. A harm that the audit did excuses one orderly exit, and nothing excuses a panic. |
| The audit's `lost_shares`, `survives` and `slow_downloads` | Strict. An upload that is sent again must succeed, a probe may be refused only for 20 s, and a cut needs a recorded fault. Shed load is not judged there. |
| Expiry in the simulator | Strict. Deletes are judged by the true time while at most F clocks have been wrong, and two planted flaws are caught. |
| Miscoded shares | Random runs and a schedule now have them, except on drives, and a planted flaw is caught. |
| The index's test of failed reads accepts `Unreadable` | Right for a read, but it also let a failed open count as damage. `a_file_that_fails_to_open_is_neither_damaged_nor_unreadable` forbids that again. |

Six fixes had no test. The late refusal has gained one since. The others now have one each, which fails with its fix undone: the follower whose log hangs, the early fetch,
the abort at exit, expiry on full voters, and the note `followed`. A failed sync of that note is still not tested.

With a reserve of 512 KiB, 120 deletes of long keys at once left the voters [full for good](../bugs/availability/deletes-outgrow-tiny-reserve.md): one record's history was larger than the room that was left to compact it in.
Records are now kept small beside that room.

### Tests that changed since `a704e79`

| change | verdict |
|---|---|
| Slow links have a timeout of 2 s, not 1 | As strict. The shares are doubled too, so each still takes as many timeouts to cross. |
| A history is given up once a majority has halted, not all | The test was wrong: a voter that has committed nothing does not halt. All must still report the fork, and what follows is unchanged. |
| The forgotten vote waits for each step, on disks that never stall, with rarer pings | As strict. Its assertions stand, and its planted flaw must still be caught. |
| Planted flaws are sought with an aimed schedule | They must fail in the same way, most within fewer seeds. It is no longer shown that the usual mix of faults finds them, though each schedule is part of it. |
| More seeds are run while a rare fault has not been reached | The same seeds must pass, and the further ones too. A fault may now become ten times rarer unnoticed. |
| A source that is slow once must be kept until the copy ends | Stricter. |
| Connections are counted from five readings, and a test waits for two servers to be up | As strict. Both remove a race of the test's own. |
| Stalled connections are tested with few places for uploads | As strict, since they may now borrow those. The first must be cut sooner, and a key keeps an upload as well as a delete. |
| A receiver may give up a snapshot's source that took over 3 s to restart | **Weaker in such runs,** but the test was wrong: a receiver waits only 5 s, which a busy machine can exceed. It must still install one snapshot and have every value. The simulator restarts a source with no such excuse. |
| The allowance for dead bytes with four down is 5 in 1,000, not 20 | It follows the server, and is the tighter figure. |

### Tests that changed since `4ab1a5b`

In each case the test was wrong, and not the servers. Changes that only moved code into a helper are left out.

| change | verdict |
|---|---|
| Full voters [must all have measured the shortage](../bugs/tests/test-stale-word-of-shortage.md) | As strict: the same writes must be refused at the first attempt. Once each voter reports no room, no later measurement can find any. |
| The benchmark [runs until its window has held enough](../bugs/tests/test-bench-window-too-empty.md) | Was weaker, since the reports of the other runs went unchecked. Each must now agree with the store's record, which bounds the import's rate from above too. Two planted flaws are caught. **The importer need reach 8 MB/s in only one run,** since a slow one looks like a stalled machine. |
| The fake store refuses each large write in both ways | As strict. It removes a coin toss. |
| Reads through a bare majority [may be refused](../bugs/tests/test-slow-server-counts-as-down.md) | Was weaker, since each read was repeated by itself. All must now be answered in a row, and a server that refuses one in 1,000 is caught. **A passing refusal is forgiven,** as the promises allow. |
| A minority's complaint is waited for, and the leader is asked for again | As strict. The words are the same, and a source that leads still fails the test. |
| Four tests of admission [skip their syncs](../bugs/tests/test-real-disk-stalls.md) | As strict about the network and the clients, which are their subjects. They no longer show anything about a real disk. |
| The sound voter [logs everything first](../bugs/tests/test-forked-its-own-history.md) | As strict. It still finds a lost value if voters take their labels for checked. |
| A recovery's survivor [is stopped once it has logged every write](../bugs/tests/test-survivor-had-not-logged.md) | As strict. Two tests now also check what was recovered. |
| A running index is damaged [between compactions](../bugs/tests/test-damage-compacted-away.md) | As strict. The damage is done once, and must be found. |
| A fault that strikes once [spares the note `raft-births`](../bugs/tests/test-fault-spent-on-a-note.md) | Stricter: it always strikes the log. |
| The example, the cut connections and the reason for an exit [wait for the right sign](../bugs/tests/test-misread-signs.md) | As strict. The checks are the same. |
| The shim [lets a sync in memory pass](../bugs/tests/test-shim-crashed.md) | No check has changed. |
| The replayed pin is no longer expected to fail | The state machine is unchanged, so its test only shows what the fix relies on. The old schedule now has a real mirror and server, and loses its write on `4ab1a5b`. |
| Moved values are no longer expected to be lost | Stricter about loss: they are read after the kept shares have been given up, with one more put. They need not be readable during the search. On `4ab1a5b` it fails with 123 packs lost. |

## A limit on a snapshot's bytes that three tables could exceed

Two scenarios cut a receiver's power halfway, and allow it 1.4 copies of the index. When the seeds shifted, one took 1.51 and 1.56. Its index had 234 kB in a few large tables, and at the cut 115 kB lay in the three that were unfinished.
A crash loses those by design. They now count as at most 0.3 of a copy, and only up to the size of the three largest tables. All other waste is limited as before.
A second reader agreed that the old limit was wrong, and found the new one looser in one case: if under a tenth of the index had been finished, a receiver that starts afresh can pass.
