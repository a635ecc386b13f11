# One flipped bit forked a voter, and nobody noticed

**Found by** a model that tested what the journal admitted, on `6bfd556f`.

**How it showed.** After one bit of a key was flipped in a follower's memory, that server answered 404 for an acknowledged object, also after a restart. It acknowledged a write that the others refused, and its positions differed from then on. A replaced disk could copy its index.

**Cause.** Rows had checksums only on disk, and equal logs were taken for equal states.

**Fix.** It has two parts.

- The memtable checks a key and its value against their hashes whenever they are read, and all of them before a flush is committed. The server then restarts and replays its log. A cached block is checked at each use, and read again if it has changed.
- From level 12 the leader has every voter hash its metadata and a slice of its rows at one Raft index. A tie once halted both sides for good, as a model that tested the comparison found by pausing the third voter; now requests only wait for it. A voter that differs from a majority twice in a row halts, saves `outvoted`, and tells all servers, which then free no shares. At first that held only while it ran, so stopping it to copy its directory let the disputed shares go. Now the other voters save its name in `disputed`, and repeat it until it runs again with another state.

| way to compare | verdict |
|---|---|
| a running hash of all changes, in the state | It cannot see a difference that is older than the upgrade, or a row that changes at rest. Lanes would have to read each old row. |
| a record in the log that says "hash now" | An idle or full cluster would write for ever. |
| an appointment at a coming index, outside the log | Chosen. The applier only ends a round there, and another thread hashes that view. |

**What it does not do.** It finds a difference afterwards: within about six seconds if an outcome or a position differs, and otherwise at 770 rows a second, by arithmetic. [Refused writes' shares](../wrong-answers/outvoted-write-is-freed.md) wait for that, but not those of values that the majority deletes.
The outvoted voter's own writes are read by recovering a copy of the cluster from it. Filters, sieves and records in memory have no check of their own.

**Cost.** One hash for each row that is written or read, one for each cached block that is used, and a scan of 4,096 rows on each voter every five seconds.

**Tests.** `a_bit_that_flips_in_a_key_or_a_value_is_caught_by_every_reader`, `a_voter_with_another_row_stops_and_is_named_until_its_disk_is_replaced`, `writes_stop_if_no_majority_agrees` and `restarts_and_an_empty_disk_raise_no_alarm`.
The tests of upgrades from formats 10 and 11 wait for a comparison too, and comparisons run throughout every run of the simulator.
