# Running only at levels 12 and 13

**Problem.** `ef3e5266` served at level 11 or 12. A review counted 92 checks of the level in 46 files, and five known issues came from level 11.
Testers found two more there: a remount stopped a bare majority, and a sender that gave every write an id could not append.

| option | what is against it |
|---|---|
| Open no old directory, and move by backup and restore. | Stored data must open whole. |
| Open it only through an intermediate build. | Users must find and run that build. |
| **Replay the old log, raise the level by one record, and only then serve.** | The state machine keeps the old rules, for the replay alone. |

The raise is the `Found(12)` that `ef3e5266` already knows, so it leaves the same state in both programs. Each leader proposes it first if its state is below 12.
A server neither serves nor trusts its keyring until it has applied that.

## Where the old rules are

`model/migration/rules.rs` names each of them, and says which format ended it. The state machine asks for one by name, and `tests/layout.rs` forbids naming an old format anywhere else.
A frozen copy of the whole state machine would have removed even those questions, but has 9,000 lines. What needs more than a line is in `state/machine/migration`.

Two rules changed between `6bfd556f` and `ef3e5266` with no gate: a trim with a write id from a key that has just been revoked, and `NoSuchVersion` among a recovery's replays.
A log of level 11 does not say which program applied it, so no gate can be right for both. The replay follows `ef3e5266`. The two no longer run side by side, and the voters compare their states from level 12 on. This was only read.

## Beside running peers of level 11

The first idea was to stop at the first frame of level 11. That is wrong: `ef3e5266` names level 11 while it starts, and while it has no directory, even in a cluster at 12.
And the new server's own frames of level 12 would have stopped every peer of `6bfd556f`.

So a server whose directory is old, empty or a newcomer's names level 0, which every release accepts, and listens for up to three seconds. A frame of level 12 or more ends the wait.
If only older ones come, it exits. Waiting for a majority of new servers would need no timer, but an empty directory could then not even say what it waits for. Safety does not rest on the timer: an old peer that is overlooked follows the raise, or stops at it.

At first a server without a vote stamped its directory after those three seconds of silence, although the voters might then exit for a redundant prefix. Now it waits for a frame, with no timer.
One that has an index does not, since in the middle of a move of the voters no server may count as a voter.

The simulator cannot make a directory of level 11, so tests with the real `ef3e5266` cover this.

## What waits for level 13

At level 12 every record must do what it does in `ef3e5266`. So three remnants of level 11 end only at the raise to 13.

**An old `public-read`** becomes a policy. Having the leader send two ordinary settings at level 12 was rejected: they could undo an owner's closing of the bucket in between.

### The forgotten token

The raise ends the signing key. At level 12 an election ends only some keys, and the one before the raise to 12 ends none. The first attempt spared those keys, and its test failed.

### The silent gap

Level 11 dropped a deleted bucket's note of its last trimmed line, and nothing records at which level a cluster began. So at level 12 a name without a note may have lost any trimmed line, and the raise to 13 stores where that doubt ends.
A quiet bucket has a note, from its creation's line. A key that is limited to some buckets is never shown an earlier bucket's lines, so the doubt does not apply to it.
The price is a needless 410 for a reader who waits from an old position for a bucket that was created later.
