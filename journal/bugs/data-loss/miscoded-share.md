# One miscoded share gave wrong bytes, and a copy made them permanent

**How it showed.** One bit of one stored fragment was flipped, and its block's checksum mended, as if a server with faulty memory had coded it. A read of a range
then got 206 with wrong bytes. So did a whole GET, once its client had paused for long enough to be served in pieces. A copy stored what it read, so changing an object's
metadata altered it for good, and freed the good shares.

**Cause.** An extent's checksum was checked only if one fetch covered the whole extent. And nothing replaced the share, while its holder went on counting as `up`.

## The fix

**Every read is checked against the extent's checksum** (`node/src/read/verify.rs`), in the one function through which a set reads its own shares for clients, copies,
caches, other sets, compaction and repair. Checksums for smaller pieces in the index would have changed its format, and done nothing for the values that are stored already.
But the CRC of a whole follows from those of its pieces. So the first read of a short range asks the extent's holders for a checksum of every 32 KiB, and believes them if they add up
to the extent's. They are kept in memory, and check any later range. If a holder is down or the sum is wrong, they are computed from the whole extent, once that is verified.
We first fetched the whole extent every time. On a link of 100 Mbit/s, 20 small reads a second were then refused.

**The search** for right shares tried 89 orders, which rarely avoids many wrong shares of 25. It now also lets the shares vote, one column at a time, on which are wrong. It has [since been replaced](search-matches-by-chance.md).

**The holder replaces the share** (`node/src/maintenance/miscoded.rs`). We once had such a repair, and removed it: it was the only code that replaced bytes which pass their
checksums, and the simulator had no such fault to check it with. It also forgot its doubts at a restart, left the holder `up`, and could bring the wrong copy back
after a crash. Now:

- The simulator draws the fault, and catches the flaw `TrustBlocksOfRanges`.
- The holder codes its own share, from a pack that it has verified itself. So no other server's fault can spoil it.
- It is `recovering`, also across restarts, until a further audit finds nothing to replace.
- The right copy begins a new segment, which a restart prefers.
- If the wrong bytes were parity or an upper layer, the reader's server compares every share with the verified pack to find their holder.

## What it cost

- The first read of a range through each server takes one more round trip, in which the holders read the whole extent from their disks. While one of them is down, up to 4 MiB more cross the network. Ranges are rounded to 32 KiB.
- A range can no longer be read if the rest of its extent cannot be.
- 48 MiB of memory at most, two new messages, and a small file `miscoded` on a server that has had such a share.

A miscoded share that nothing reads is still not found, and counts as one of the F failures, as undetected rot does.
[Many that are wrong in the same column](../availability/many-miscoded-shares-of-one-pack.md) can still make a read fail.

**Tests.** `a_range_of_a_miscoded_share_is_read_right_through_any_set`, `a_part_that_is_copied_from_a_miscoded_share_is_right_and_the_share_is_replaced`,
`a_miscoded_share_of_a_volume_is_read_around_and_then_replaced` and `a_miscoded_layer_that_has_been_replaced_does_not_return_after_a_crash`; and in the simulator,
`trusting_the_blocks_of_a_range_is_caught` and the scenarios of `sim/src/scenarios/miscoded.rs`.
