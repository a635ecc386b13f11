# Assertions, and peers that talk nonsense

**What holds now.** A server checks whatever a client or a peer sends, and refuses what is invalid. It asserts only what follows
from its own code, and a failed assertion aborts the process, also in release builds. The simulator's option `--garble` corrupts
peers' messages to test this. Peers are still trusted: one that lies in a well-formed way can lose data.

## The problem

`node` had no assertion, and `core` had one. A broken invariant would have gone on to corrupt data instead of stopping one
server. But an assertion is a hazard too: if a peer can trip it, one faulty server stops the others, and if a committed
record can, every voter stops for good.

The frame fuzzer could not show that peers were harmless. It kept a cluster working, so it sent no mutated Raft message
from a real voter, and it had no subscribers.

## The rule

- What comes from a client or a peer is **checked and refused**. The checks are called `is_valid`, and sit beside their types.
- What the index holds may have come in a snapshot, so rows that contradict each other give an **error**, and the server
  stops with a message.
- Only what follows from the server's own code is **asserted**. The gateway asserts `Batch::is_valid` of the batch that it
  has made; the state machine checks the same of a batch that it is given, and refuses it.

A panic in any task or thread aborts the process. That was so already, and now has a test.

## Garbled frames

`--garble` has the simulator send copies of frames in which one to three numbers are changed, from their real senders. We
chose the simulator over a larger frame fuzzer because it already reaches snapshots, rejoins and several sets, and replays.
Such a run may break any promise, so only a panic or a busy loop in a server counts.

Before the checks, 83 of 2,000 seeds panicked:

| seeds | where | cause |
|---|---|---|
| 54 | the Raft library's log | It gives term 0 to every index that it lacks, so an append after "term 0" matched beyond the log's end. |
| 22 | the order of candidates | A term near 2^64 overflowed. |
| 4 | the gateway | A relay returned fewer results than the batch had writes. |
| 3 | the ledger and the excerpt | A relay's update had more live bytes than a pack's length, or a set of another size. |

The overflows panic only in the tests' profile. With the checks, none of 20,000 seeds did.

Reading the library's assertions found a crash that needs no liar: see [Bugs](../bugs/earlier.md#found-by-assertions-and-garbled-frames).

## What a peer can still do

Peers are still trusted. A leader that sends an entry which cannot be decoded stops its followers with an error, as a newer
version's entry must. Refusing it on arrival would decode every entry twice on every voter. A well-formed lie can lose data.

## The library's `next_idx`

In raft-rs 0.7 a late rejection can set a follower's `next_idx` at or below its `matched` (upstream pull request 557). We
counted it in 3,000 ordinary seeds, whose network reorders and repeats frames. It happened 254 times, and 249 times a
later message from that follower put it right; we did not trace the other five. No seed failed.

It costs only time. `matched` never falls, so nothing is committed wrongly, and the leader resends entries that the follower
has, or offers a snapshot that it declines. Real connections keep their order, except across a reconnection. We have since [applied the bound](../bugs/data-loss/late-refusal-moves-a-probe-back.md).
