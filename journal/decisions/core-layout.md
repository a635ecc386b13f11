# The layers of `core`, and its number types

**What holds now.** `core` has seven directories, listed in its `lib.rs`, and each imports only from those before it. `tests/layout.rs`
fails on a cycle between them. Positions, packs' serials, servers' places and the code's rows each have a type of their own.

## The problem

`core` was 38 modules side by side, whose imports ran in rings. Pruning, the project's own idea, was spread over `marks`, `ledger` and
`shortfall`, and the call that pruned was named `keep`. A position, a serial and a Raft index were all `u64`. A server's place and its row of
the code were both `usize`, although they differ by a rotation, so mixing them up compiled and worked for one pack in 25.

## The choices

- **Watermarks are in two directories.** Records and sets contain them, and the planner reads sets, so keeping them wholly in `prune` would
  have made a ring with `model`. The stored types are in `model`, and the code that computes them is in `prune`, one file for each step.
- **Expiry takes a view of the index,** and no longer the whole state, so that `maintenance` does not depend on the state machine.
- **The client library keeps positions as `u64`,** as do the status and the list of lost values. Those mirror JSON, and hold no Raft index or
  serial that a position could be confused with. So the history checker of the real-process tests did not have to change.
- **Not done:** a Raft index is still a `u64`, because the Raft library uses that. A batch's stored outcome still has one number for each write,
  so the id of a new upload or token travels as a `Position`. The new type exposed that, but separating them would change the format.

## How we know that nothing changed

The tests that pin the stored formats pass with their old checksums. Forty simulator seeds give the same 184,686 events, at the same
microseconds, before and after.
