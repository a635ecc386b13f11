# A recovery destroyed an intact value, by applying a write that never committed

**Fixed.** The undoing that is described here has since [given way to replaying](recovery-reuses-positions.md), which is the third option with a 503 in place of the old value.

## How it showed

A leader logged an overwrite and lost power. The others went on without it, and freed that write's shares as orphans. Later their disks were lost, and `cluster recover` went on from the old leader.
It applied the overwrite, which freed the acknowledged value. The key was `gone`. One uncommitted merge would have done that to every value that it moved.

## The cause

The recovery applied the whole Raft log, on the premise that shares are stored before their record is proposed. They are, but they are freed once another leader has replaced the entry.

## The options

| option | what is wrong with it |
|---|---|
| Apply only what is known to be committed, or skip only the moves | An entry of the tail may have been committed, and the bytes that it replaced freed. |
| Have the command ask which shares exist | It works on stopped voters, one host at a time, and other sets may be down. |
| Hold the tail back until the sets have answered | Meanwhile a read would get a value that an acknowledged write has replaced. |
| **Apply it, keep what it replaces, and decide when the sets have answered** | Until then, `HEAD` and listings show a write that may be undone. |

## The fix

Each put, completion, repeated part and move beyond the survivor's commit index leaves a *fallback* row, and what it replaced stays live (`core/src/state/machine/fallbacks.rs`). The new leader asks the sets about the
write's packs, as `lost` does. If they can be read, the write stands. If they are gone, it is undone, the last write to a key or to its parts first. If absent servers could decide it, it waits.
Undoing takes no position, so the key is just as if the write had been lost with the others. A delete has no bytes, and stands. [Neither side's shares are freed](recovery-frees-lost-history.md) until an operator says so.

## The cost

A new kind of record and of row, and a few bytes after the cluster's metadata. A cluster that has never been recovered has none of them.

## The tests

`a_recovery_undoes_an_uncommitted_write_whose_bytes_are_gone` and `a_recovery_keeps_an_uncommitted_write_whose_bytes_can_be_read`. Chains of writes, moves and uploads are in `crates/core/tests/state/replays.rs`.
