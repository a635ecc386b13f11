# One order over many sets

**What holds now.** A cluster grows by sets of 25 servers, under one order. The first set runs Raft and has the index. Each server
of another set sends its records and lookups through one voter, its relay. Shares, repair and pruning stay inside a set. The count
of appends no longer detects a subscriber's old disk: [retractions](retractions.md) made that unnecessary. [Ten sets](ten-sets.md)
has the later tuning.

**Problem.** A set of 25 small machines carries 500 to 800 MB/s of `live`, and the customer needs 15 GB/s. A larger set
does not help: every pack costs a message to each of its servers, and every round of Raft one to each voter.

## The options

Only the third was built. The others were weighed against the figures in [the runs of many sets](../runs/scaling-runs.md).

| | a write's order costs | what limits it | what it gives up |
|---|---|---|---|
| independent clusters, with keys hashed among them | one round of Raft | nothing | the one order, and listings in one request; growing moves data |
| a log for each set, merged by cuts | a round in its set, then a cut through a second Raft | the cuts, which are small | a position is known only after the cut |
| **one Raft, with the other sets as subscribers** | one round, and one more hop | the leader's link; the index on each voter | the first set is needed by all |

Independent clusters break the promise of one order. Cuts keep it, and would lift the limit on the leader. But a
condition such as `If-Match` can be decided only in the merged order, so someone must still apply every write of a key,
in that order. Either some servers apply everything, as now, or keys belong to sets, and then growing moves keys. And every
write would wait for two rounds in a row: under `live` one took 33 ms, with a p99 of 82.

So the question was whether one Raft is enough. It ordered 109,795 small writes a second at a p99 of 124 ms, and the
customer needs 90,000. That is enough, without much to spare. If it stops being so, relays can join their subscribers'
records before they send them on; cuts come after that.

## Choices within it

- **Sessions belong to a set.** A holder may drop an orphan once its session is closed. Our first sketch sent a subscriber
  only its own set's gateways' sessions, and so a guest's session would have looked closed, and its packs have been dropped
  before they committed. With a session for each set written to, a set's excerpt is complete by construction.
- **Subscribers pull, and relays keep nothing.** Pushing each round's head to 39 subscribers would cost a voter more than
  applying it. Outcomes come back as replies instead, and the rest five times a second.
- **The pack table is loaded while it changes,** each page with the changes since the last. A snapshot of a large table
  would take longer than the relay remembers changes, and so never catch up.
- **A subscriber's old disk is noticed by its count of appends.** A new incarnation at every start would have been
  simpler, but would fail every large upload that a restart overlapped.
- **A new value is read straight from its writer,** in any set. Always going through one counterpart in each set would bound
  connections best, but sends 11.2 bytes for each byte of `live`, not 8.2. So that is done only beyond 256 contacts ([now 1,024](ten-sets.md)).
- **Nothing about the sets' health is replicated.** A gateway asks a few other sets, and only while its own is unsound.

## Four sets on separate machines

[The runs](../runs/scaling-runs.md#one-set-and-four) grew by 89% of linear, and missed 1,900 MB/s of `live` by a tenth. At the
same load for each server, the median delete went from 18 ms on one set to between 29 and 43 on four, and the median
GET from 21 to between 44 and 68. A delete is nothing but order, so that is where the time went.

| design | what it showed |
|---|---|
| Voters with a third of the others' bytes for each machine | A record took 16 to 21 ms on ten sets, against 40 to 64 on four with equal voters. The loads differed too (1,200 MB/s against 1,900), so this is a sign and not a controlled trial. It is what we advise. |
| Not giving up on a new segment's writer, and waiting longer for larger segments | [No gain](read-path.md#when-the-writer-is-late), on one set behind slow links. |
| Reading large segments from their holders, to spare their writers' links | The same. |
| A subscriber that starts fetching on its relay's guess, as a voter does on its own | Not built. It would hide one fetch, but double the lookups on the voters, which are the limit. |
| Quorum reads on the relays | Not built here; on one set they [shortened the median and not the tail](read-path.md#through-the-leader-or-a-quorum-read). |

We expected the servers to be the limit of 30,000 writes with 100,000 reads. They took that at 2.3 of their 4 cores; it was
the clients that gave way. A generator that retries after a second doubles its own load once its link is full. We left it so,
since it is the yardstick, and since real players behave no better.

## What failed

- **Leaving a relay whenever an errand was late.** A review showed that in a slow cluster all errands would be sent again
  twice a second, and that an election would set off thousands of handshakes. A doubted relay is now probed first. That
  rewrite took one lock twice, and froze subscribers until the tests with real processes found it.
- **1,000 servers on one machine collapsed** at 500 writes a second. Our first guess was the one disk, under 12,500 syncs a
  second; but they collapsed in memory too. Idle, their pings took 13.6 of the 32 cores, and the first writes open 12,000
  connections at once. With a ping a second, the first writes have a p99 of 1.4 s, and later ones of 27 ms. We also stopped a
  gateway in need from asking all 39 other sets at once, since late pings make every set look unable; by itself that did not
  prevent the collapse.
- The simulator found four stalls and a leak: see [bugs.md](../bugs/earlier.md).

The steps of this mechanism are in [the design](../../docs/design/sets.md#many-sets).
