# An empty disk beside a voter with a backlog stopped every put

**Found by** a model, as a tester, on real servers. It is fixed from level 14, which is when backlogs begin.

**How it showed.** One server of three was back after missing 14 million writes, and made [a majority](returned-voter-stalls-the-majority.md) with the one that had stayed. Then the third was started on an empty disk.
No value could be stored for 19 to 25 s, until the first had applied its whole backlog. With the third left off, the longest gap was 0.2 s.

**Cause.** A voter compared the label of its `shares/` only with its own state, once that was current. Until then its label was in doubt. So was that of the empty disk, and a set with more than F such servers takes no values.

**Fix.** While fewer than F+1 servers have a checked label, a voter that has yet to check its own asks another voter for its number, linearizably (`node/src/holder/label.rs`). It checks again when it has caught up, and renews the label only then.

**Not chosen.** Asking at every start. An unchecked label also tells the gateways to [do without a server that has yet to retract](../../decisions/quiet-return.md), so each restart would have had packs ordered twice.

**Cost.** One more kind of request, which is sent only while the set is that short.

**Test.** `an_empty_disk_beside_a_voter_with_a_backlog_stops_no_write`.
