# A recovery can give a position to a second write

**Fixed.** The recovered history ends at the survivor's commit index, and its later writes are replayed at new positions.

## How it showed

A leader logs a write X at position P, and dies before it is committed. The others go on, and acknowledge Y at P. Their disks are then lost, and `cluster recover` goes on from the old leader.
It applied [the uncommitted tail](recovery-applies-dead-entry.md) before it skipped positions, so the log had X at P. Undoing a write whose bytes were gone gave two more wrong answers:
`HEAD` showed a value that later vanished, and the log kept the line of a put that had been undone.

## The options

The survivor's disk is the same in that history and in the usual one, in which X was acknowledged at P. We had concluded that no rule is right in both. That assumed that an append cannot move.

| option | what is wrong with it |
|---|---|
| Keep the tail at its positions, and warn readers with `doubtful_from` | P names two writes. Readers of appends never saw the warning. |
| Drop the tail | It loses acknowledged writes that the survivor has, and their keys go back to values whose bytes may have been freed. |
| Have every new leader skip more positions than a tail can hold | Every election would leave a gap. |
| Propose the tail's entries again | Their sessions are closed, their conditions name old positions, and one dropped write would change the verdicts of those after it. |
| **Rehearse the tail, and replay the writes that took effect** | An acknowledged write can get a second position. A read of the first says which. |

## The fix

The command applies the tail in memory, notes each write's verdict and position, and goes back to the commit index (`core/src/state/machine/tail.rs`). So there is no second copy of the rules for writes.
Each write then waits in a row, without its condition. Its value waits as the part of an upload that no client can name, so repair, compaction, drains and the search for moved values needed no change.
The leader has it carried out like a client's write once its bytes can be read.

| in the tail | what becomes of it | why |
|---|---|---|
| a put, a delete, an append, a part, a completion | It waits. | A delete needs no bytes, but keeps its place in the order. |
| a bucket's creation or deletion, a trim, an abort | It is made again at once. | An undecided bucket would put the catalog in doubt, which every server answers from. Such lines therefore pass the others, and a put into a bucket that the tail then deleted gets no line. |
| a revocation, a new key, a bucket's configuration | It is made again at once. | [All access is then suspended](recovery-revives-keys.md). |
| a new token, or an upload that was only begun | It is forgotten. | The lost history may have given its number to another, and it cannot be renumbered. |
| a move | It is forgotten. | If it was committed, [the search for moved values](recovery-loses-moved-values.md) finds the copy. |
| a replay of an earlier recovery | It waits again. | Both of its old positions lead to the new one, and `was` stays the first. |

One queue in strict order would be simplest, but a set that stays away would then hold up every key of the tail. So the order is strict for 10 s, and after that only within each key and among the appends.
A server that has started keeps its clients waiting for the replays for up to 5 s. Without that, the first requests after every recovery could get 503, or append before an older write.

## The cost

A cluster that has never been recovered checks one counter for each write and lookup. Each replayed write leaves two rows of about 20 bytes for good. The commit index is saved a few ticks late, so writes that were
acknowledged just before a crash are renumbered too.

The code that applied writes in doubt is gone. That which settles them stays, in `old_recovery.rs`: a Raft log of format 10 may hold such records, and its index such rows. Lines that were written with `doubtful_from` keep it.

## The tests

`a_recovery_replays_an_uncommitted_write_at_a_position_that_no_other_has_had` uses real servers, and `crates/core/tests/state/replays.rs` has a case for each kind of write. `a_recovery_that_the_previous_release_began_is_finished` starts from directories of format 10.
The simulator did run recoveries, but let the survivor rest for 2 s first, so it never had a tail. `a_recovery_gives_no_position_twice_loses_nothing_that_it_has_and_revives_no_access` kills it under load, and
`each_flaw_of_a_recovery_is_caught` plants four flaws.

By hand, sets of three and five were killed under eight writers of conditional puts and appends, and recovered from the leader, three times in a row. Six of the nine recoveries began with only F+1 voters, and served after 6 to 13 s.
All 1,107 acknowledged writes were read back, 29 of them at a new position, which a repeat of an append was given too. No position was acknowledged twice.

**Left as it is.** Nothing cancels an undecided append, not even a trim. Until its absent servers return or are replaced, it holds up the tail's later appends and `give-up`, but no new append.
