# The Raft library

**What holds now.** Order comes from the crate `raft` 0.7, unpatched, with our own encodings on the wire and on disk. Two of the
things noted below have changed. A voter now [applies a committed entry](read-path.md#rafts-messages) before that is on its own
disk. And reads are [confirmed by our own code](beat.md#what-we-built), not by the library's read index.

## The problem

Order should come from a library that others have run in earnest. It must have pre-vote, pipelining,
learners and joint changes. It must replay exactly in a simulator. And with 25 voters, each round of
Raft is 48 messages, on machines whose processors are needed for TLS and coding.

## The options

The figures are from a trial before this project began; we did not repeat them.

| | `openraft` 0.10 | `raft` 0.7 (TiKV's) |
|---|---|---|
| shape | async, owns its tasks and timers | a state machine: messages and ticks in, a `Ready` out |
| CPU for a round of 25 voters | 570 µs | about a sixteenth of that |
| replay from a seed | needs Tokio built with an unstable flag | one call to ambient randomness |
| upkeep | maintained | last released in 2023 |
| build | plain | runs a `protoc` that ships inside a dependency |
| advisories | none known | its `protobuf` 2 can overflow the stack on hostile input |

## The choice

`raft`, against that trial's advice. Reads need a round of heartbeats too, so a busy cluster runs
rounds back to back, and their cost is the cost of latency. And a library without tasks of its own let
the simulator be a plain event loop, with pauses and crashes at any step.

What we did about its faults:

- **The parser.** Raft's messages and entries cross the network and reach the disk in our own
  encodings (`voter/wire.rs`). Protocol Buffers parses only the configuration changes that a leader of
  this cluster wrote.
- **The randomness.** We overwrite the election timeout before every tick. That turned out useful:
  with 12 down a candidate needs all 13 votes, so any two candidates at once waste a term, and we have
  the servers take turns instead of drawing lots (`voter/driver/election.rs`).
- **Its age.** The library is confined to `consensus/src/voter`. Nothing stored depends on it except the
  bytes of a configuration change.

## Things to know

- It hands out committed entries only once they are on this server's disk, so a server with a slow
  disk is slow to answer its own clients, but holds up nobody else.
- It holds back *all* of a follower's messages until the writes before them are synced. We let
  heartbeat answers go at once: they promise nothing about the disk, and reads wait for them.
- It panics if a heartbeat commits beyond the end of the log. We check first, and treat it as a lost
  disk.

## A late refusal can move a probe backwards

Upstream's change 557, which no release has, keeps a follower's `next_idx` above its `matched`. Without it, a refusal that arrives after a later acknowledgement, while the leader
is probing at the very index that was refused, sets `next_idx` back to the refusal's old hint. Our network may reorder frames, so this can happen to us. We read the library's code
for what would follow, and found only a delay:

- `matched` never falls, so the commit index and every promise are unaffected.
- If the leader still has those entries, it sends them again. The follower acknowledges them, or answers with its commit index, and each answer moves `next_idx` forward. The cost
  is one heartbeat for each repeated append.
- If it no longer has them, it offers a snapshot that the follower does not need. The library would then wait for ever, since only an acknowledgement beyond `matched` ends that state.
  But our leader declares every offer failed five times a second, because offers may be lost (`voter/driver/leading.rs`), and that resets `next_idx` to `matched + 1`.

A temporary probe in the simulator did not see it in 250 seeds of one set, and a later one [did](assertions.md#the-librarys-next_idx). So we now [apply upstream's bound](../bugs/data-loss/late-refusal-moves-a-probe-back.md) ourselves.
