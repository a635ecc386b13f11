# The layout of the server's code

**What holds now.** A server is three crates, each of which depends only on those before it: `runtime` (identity, settings and messages
to peers), `consensus` (the voter, the subscriber and the relay) and `node` (writes, reads and shares). A cycle of imports may lie only
inside one subdirectory, and `tests/layout.rs` checks that. Only `consensus/src/voter/library.rs` touches the Raft library's internals.
Clippy forbids ambient time, randomness and hash order in the crates that the simulator runs (`clippy.toml`).

## The problem

The whole server was one crate. Its files were small, but most of them imported each other, directly or through others. So there was no
file to start reading from, and nothing said what a file was allowed to use. The cycle also grew with every feature.

The causes were few. Low-level definitions lived in high-level files: a message's type lay beside the code that handled it, and the server's
identity in `lib.rs`. And some parts took the whole `Server` as a parameter when they needed two of its fields.

## The result

These are the largest sets of files that all reach each other through their top-level `use` items.

| code | files | largest cycle |
|---|---|---|
| `node` at `80c4248` | 107 | 76 |
| `node` just before the split | 123 | 86 |
| `runtime` now | 35 | 7, in `rpc/peers` |
| `consensus` now | 45 | 3, in `subscriber`; none in `voter` |
| `node` now | 71 | 9, in `read` |

Most of the cycles that remain are one type whose methods are spread over a directory, such as `Peers` and `Reader`. The check does not cover
`store` (a cycle of 40 files), `sim` (28) or the smaller crates, where many files import names from `lib.rs`.

The change only moved and renamed code. To check that, 100 seeds were replayed in the simulator before and after it. All 358,797 logged
events came at the same microsecond of virtual time, and on the same server.

## The choices

- **Crates, and not only directories.** The compiler then forbids a cycle between the three. The price is that much of `runtime` is public.
- **The voter's tasks share one struct.** Every task used to hold the `Voter`, which held every task's state. Now they hold `Shared`,
  whose fields each say which task writes them, and `Voter` is only what the rest of the server calls.
- **A wrapper around the Raft library.** Twelve files read or changed the library's public fields. They now call methods of `RaftNode`,
  so an upgrade of the library has one file to review. The library's message types are still used directly, since a copy of them would add
  code and hide nothing.
- **One question about a peer's health.** Predicates with overlapping meanings became `Peers::can_do`, which takes the kind of work:
  necessary, optional, or needing a recent state (`core/src/policy/health`).
- **The check allows a cycle inside a directory.** To forbid those too, `Reader`, `Gateway` and `Holder` would each have to be split as
  the voter was. That was not attempted. The check reads only `use` items, so it does not see a path that is written out in place.

Clippy's list also catches a `select!` that is not `biased`, because that macro calls Tokio's random number generator.
