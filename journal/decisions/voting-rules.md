# The rules that a voter adds to Raft

**What holds now.** Confirming reads, checking a peer's Raft messages, sponsoring a rejoin and dealing with full disks are decided in
`core/src/voting` and `core/src/recovery/sponsor.rs`, with no I/O. Each file opens with its invariant and has direct tests. The `consensus`
crate translates the Raft library's messages, and carries the decisions out.

## The problem

The architecture said that every decision which safety rests on is in `core`. Four were not. They were written against the Raft
library's types, sockets and the server's settings, so only a whole simulated cluster could run them. Apart from three tests of the disk
thresholds, none had a test of its own. The checks on a message were spread over several files, and the model checker had its own copy of them.

Parts were in `core` already, and stayed as they were: the asking side of a rejoin, the tally of votes, the comparison of histories,
and the room for shares.

## The options

| how the rules learn Raft's state | for | against |
|---|---|---|
| `core` depends on the Raft library | No translation. | The library would have two users, and a test would need a whole Raft instance to reach one case. |
| The caller copies the state into a struct for each call | Plain data. | The rules need the log, the configuration and each follower's progress. A leader would copy them for every answer from 24 followers. |
| **A read-only trait, `RaftView`** | A rule reads only what it needs. A test implements it with seven fields. | It has 15 methods. |

We built only the third. The rules never change Raft: they return a verdict, such as "probe this follower", and one file carries it out.

## How we know that nothing changed

We replayed the same seeds before and after the move, and compared the time and the server of every event: 40 ordinary seeds
(184,704 events), 24 with `--fill` (593,225) and 24 with `--garble` (24,816). All were the same. The model checker now calls the real check
of a message's address instead of its copy.

## What is still outside `core`

- A read is served only once its read index has been applied, and a sponsor decides only after a linearizable read. Each of those is
  one `await` in `consensus`, and the simulator has planted flaws for skipping the read index.
- The driver drops some messages to protect its memory and its time. Dropping a message is always safe.
- The model checker still has its own, simpler rounds of confirmation. The real ones number every round, which would add to its states.
