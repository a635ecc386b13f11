# A repair can spread a change to a pack's dead bytes, and live values then survive fewer failures

It is fixed. It was within the fault bound. It takes a change that keeps a CRC-32C, which a random one does once in 2^32. No wrong byte is served, since each value is checked against its hash.

**Found by** a model that ran the simulator: seed 334 of an unreleased build said "wasted: a pack ends with 38 bytes that nothing accounts for".
Server 3's plain fragment, which had the table of contents, was miscoded. Both parity shares were then repaired, and their holders accused each other. The log does not show the bytes, so that this change kept the CRC is inferred.

**Cause.** A whole pack has no hash. A helper takes bytes for the pack if they have its CRC and each live value has its hash (`read_to_repair` in `node/src/read/miscoded.rs`).
So a change to a deleted value, or to the table, passes, and parity is coded from it. [We had reasoned](../../decisions/verified-bytes.md#choosing-among-candidates) that nobody reads those bytes.
But they share their columns with live bytes of other rows. The sound servers now hold parity of two different packs, and a decoding from both is wrong in those columns.

Among five servers, say that row 2 is changed and row 4 is repaired from it. If the holders of rows 2 and 0 then fail, only two servers have been faulty, but rows 1, 3 and 4 do not give row 0. The value there cannot be read until one of the two returns, and is lost if neither does.

By reading, the shares agree again once the pack has been audited, since each accused holder then codes its share from the changed pack. If the change spoils the table, the repair compares the shares and asks for that audit at once. If it is in a deleted value, that waits for the cross-check.

**Options.**

| option | verdict |
|---|---|
| A hash of the whole pack in its row | Every write would pay a second pass of BLAKE3, and old packs would have none. |
| Every holder's fingerprints, in every repair | Each holder reads its share, which is 1.9 times the pack on top of the repair's own read. |
| **The fingerprint of one share that the pack was not read from** | Chosen. Two packs that agree in K−1 fragments differ in all others, so one is enough. |

**Fix.** The helper asks one such *witness* while it checks the values' hashes (`node/src/read/witnesses.rs`). A pack that was decoded from upper layers is compared with every share.
At first we held that if nobody has a further share, F servers are faulty already. But they may only have missed the write, as one of three probably had in seed 496 of `df1f0835`. The sources' upper layers are then the witnesses.
An audit had the same fault, since it had the sound holders of parity follow the changed pack, one by one. So when a share disagrees, both now look for *rivals*: other packs that have the checksum and the live values (`rivals.rs`). They take the one that most shares give.

In the example each has three shares, and nothing says which was written. Either will do if all shares code it. So the audit takes the one with the higher hash, but only when every server has said what it holds, and the repair waits until the shares agree.
That wait needs both such a change and exactly F faults, and ends when any absent server returns or is replaced. The search for rivals tries every choice of K fragments, but only 128 choices that need upper layers.

**Cost.** Writes and reads pay nothing. A repair has one more holder read its share and send about 70 bytes a layer, and the helper codes one more fragment. If there is no such holder, as among three, the sources read theirs again.

**Test.** `a_repair_does_not_spread_a_change_to_dead_bytes` in `sim/src/scenarios/hashes.rs` plays the example at both levels, with the cross-check off.
`changed_dead_bytes_are_outvoted_by_the_other_shares` and `a_tie_over_dead_bytes_waits_for_the_servers_that_are_away` play larger sets. Each of the three catches a planted flaw.
`servers_that_missed_a_write_do_not_copy_a_change_to_its_dead_bytes` has no further share. Without the upper layers it failed in 9 of 24 seeds.
