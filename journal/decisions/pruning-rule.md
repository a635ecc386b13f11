# The pruning rule

**What holds now.** This is the rule that the design rests on, and it has not changed. A write is acknowledged once N−L servers
durably hold shares of level L, for some L, and any F failures then leave enough to rebuild it. When more servers hold the pack,
each drops its upper layers by itself. Servers learn that from [watermarks in the Raft log](marks-in-the-log.md), and the shares
are those of [the layered code](layered-code.md).

## The problem

A set has N = 2F+1 servers, and any K = F+1 distinct fragments rebuild a pack. With 25 servers, one
fragment each costs 25/13 = 1.92 times the pack. But that survives twelve failures only once all 25
hold theirs, and a write cannot wait for a server that is down. So a write must store more than one
fragment on each server, and the surplus must go away later, or the disk promise (2.5x) is lost.

The dangerous half is the going away. Servers drop bytes at different times, on stale knowledge,
while others fail. We wanted a rule under which no server has to ask another for permission.

## The rule

A share has a **level** from 0 to F. A lower level is a prefix of a higher one, and any K−L shares
of level L rebuild the pack. That is all the rule needs to know about the code.

- A pack has a **cover** at L when at least N−L servers durably hold level L or more
  (`Shape::cover`). A write is recorded only once it has a cover, and the record names the level.
- A pack's **floor** is the lowest cover known: the level in its record, or a lower one since.
- A server drops its layers above the floor. A server that holds less than the floor is repaired up
  to it, which may make a lower cover, and so lower the floor.

Suppose a pack is written at level 2 and recorded when 23 servers have it. The 24th receives its
share a moment later: that is a cover at 1, and layer 2 can go. The 25th was down. When it is back
it is repaired, which makes a cover at 0, and layer 1 goes too.

## Why it is safe

1. **A cover survives F failures.** They leave N−L−F = K−L shares of level L, which is enough.
2. **Pruning never breaks the lowest cover there has been.** Call its level M. Every floor is the
   level of some real cover, so no floor, however stale, is below M. Nobody drops a layer up to M,
   and the N−M servers that made that cover still hold it. Stale news only keeps bytes longer.
3. **A cover pieced together from news of different ages is real.** A server that said "I hold
   level L" drops below L only on seeing a cover lower still. So either the statements all still
   hold, or a lower cover exists.

The argument has three premises, and the rest of the system has to supply them:

- A server speaks of a layer only after it has been synced.
- A server that has lost its disk counts as one of the F failures until it holds the floor of
  every pack again. It is not enough that the others seem to have plenty, because they may be about
  to prune on its earlier word.
- A new record never counts an acknowledgement from a disk that is known to have been lost since.

`crates/erasure/tests/erasure/cover.rs` checks the first step, and that the rule wastes no level. A twin
prunes real shares to each level in turn, tries every set of F failures, and decodes what is left.
The lowest level that always decodes equals `Shape::cover` for every holding on 1, 3 and 5 servers,
and for every holding up to order on 7 and 9. On 25 servers, 2,000 random holdings lose their twelve
best-stocked servers. Steps 2 and 3 are about timing, and those tests say nothing of them.

## The options

Disk used, over the pack's length, by the servers that hold it once pruning has settled:

| servers holding | 25 | 24 | 23 | 21 | 19 | 16 | 13 |
|---|---|---|---|---|---|---|---|
| full copies on a majority (arithmetic) | 13 | 13 | 13 | 13 | 13 | 13 | 13 |
| one fragment each (arithmetic) | 1.92 | unsafe | unsafe | unsafe | unsafe | unsafe | unsafe |
| whole fragments, pruned (measured, 1 MiB) | 1.92 | 3.69 | 3.54 | 3.23 | 2.92 | 4.92 | 13.00 |
| the least possible, q/(q−12) (arithmetic) | 1.92 | 2.00 | 2.09 | 2.33 | 2.71 | 4.00 | 13 |

Never pruning would leave a pack written with any slack at 3.85x for good. We took pruning with
whole fragments as the baseline, because it is the published design. Its weakness is in the table:
one absent server breaks the disk promise. That is why the rule is stated in levels and not in
fragments. The [layered code](layered-code.md) has since replaced this one and reaches the last
line of the table, with the argument above untouched.

## What is known of Rafture

The idea of giving each server several fragments and pruning them afterwards is Rafture's (arXiv
2603.24761; its second version is called eAID). **We have not read the full paper.** This paragraph
is second-hand, from its abstracts and other people's digests, and may misstate it. The code's
threshold stays at F+1. A leader that expects f servers to be silent sends each ⌈(F+1)/(F+1−f)⌉
fragments, and when q servers are known to hold an entry each keeps ⌈(F+1)/(q−F)⌉. With L = f = N−q,
both are our ⌈K/(K−L)⌉.

There is also a public prototype, older than the paper, so its faults need not be the paper's. It
has two fixed steps, carried on Raft's messages: keep two fragments when 19 of 25 hold an entry, and
one when all do. The faults below were reproduced in the study that preceded this project. The
figures are from its notes, and were not measured again for this entry.

| In the prototype | What follows for us |
|---|---|
| It commits with one server fewer than a majority. | Order comes from an unmodified Raft library, and the cover rule has a brute-force twin. |
| It asks GF(2^8) for 13 × 25 = 325 distinct rows. About 0.2% of 13-server subsets cannot decode. | Our whole fragments needed 181 rows, and the layered code needs 37. `Shape` refuses sizes that do not fit, and a test decodes 3,000 subsets at each level. |
| It prunes on acknowledgements that were not synced. | The first premise above. |
| It prunes the values but not the log that also holds them, and its files come to 56x. | Shares never enter the Raft log, and disk use is judged by allocated blocks. |
| The leader keeps a full copy, which alone makes 2.85x. | Whoever codes a pack stores one share of it, like everyone else. |

Also second-hand: CRaft, HRaft and Crossword meet absent servers by falling back to full copies or
by varying the fragments per server while writing.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#a-prune).
