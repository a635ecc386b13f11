# A repair can spread a change to a pack's dead bytes, and live values then survive fewer failures

It is open, and within the fault bound. It takes a change that keeps a CRC-32C, which a random one does once in 2^32. No wrong byte is served, since each value is checked against its hash.

**Found by** a model that ran the simulator: seed 334 of an unreleased build said "wasted: a pack ends with 38 bytes that nothing accounts for".
Server 3's plain fragment, which had the table of contents, was miscoded. Both parity shares were then repaired, and their holders accused each other. The log does not show the bytes, so that this change kept the CRC is inferred.

**Cause.** A whole pack has no hash. A helper takes bytes for the pack if they have its CRC and each live value has its hash (`read_to_repair` in `node/src/read/miscoded.rs`).
So a change to a deleted value, or to the table, passes, and parity is coded from it. [We had reasoned](../../decisions/verified-bytes.md#choosing-among-candidates) that nobody reads those bytes.
But they share their columns with live bytes of other rows. The sound servers now hold parity of two different packs, and a decoding from both is wrong in those columns.

Among five servers, say that row 2 is changed and row 4 is repaired from it. If the holders of rows 2 and 0 then fail, only two servers have been faulty, but rows 1, 3 and 4 do not give row 0. The value there cannot be read until one of the two returns, and is lost if neither does.

By reading, the shares agree again once the pack has been audited, since each accused holder then codes its share from the changed pack. If the change spoils the table, the repair compares the shares and asks for that audit at once. If it is in a deleted value, that waits for the cross-check.

**Why it stays.** Nothing says which of the two packs is the right one. A repair could compare the shares' fingerprints every time, and wait until they agree, but that costs a round to every holder for each pack, and a repair could then wait for a server that is away.
A hash of the whole pack in its row would settle it, and is a change of format.

**Test.** `a_repair_does_not_spread_a_change_to_dead_bytes` in `sim/src/scenarios/hashes.rs` plays the example, with the cross-check off, and is an expected failure. It fails at level 12 too, so neither interleaving nor shuffled rows are needed.
Every value is read without the change, without the repair, or if the cross-check is on and has five minutes before the two servers fail.
