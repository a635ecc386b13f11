# Verifying bytes before they are committed

[One flipped bit](../bugs/data-loss/bit-flip-in-memory.md) in the server that codes a pack spoiled every share. So a coder's output must be checked against the value as it arrived, on every write, and cheaply.

## One checksum, made first

The CRC-32C of each piece of a body is taken before its MD5 and SHA-256. In the other order, a bit that flipped between the two would pass both. Extents' and packs' checksums are joined from those.
Where a piece straddles two packs, the first part is summed afresh, and the second gets what that leaves of the original, so a change in either fails the second pack.
Joining two checksums used to square its way up at every call. It is now called for every piece, and has a table of the powers.

A copy's bytes wait in read-ahead buffers between their check and their new checksum. Checking them as they leave those buffers would cost every GET another pass.
Instead the copy's checksum is compared with the source's, which the index gives for all but the two ends of a range.

## Checking the code

| option | verdict |
|---|---|
| Code twice and compare, or decode from the parity. | It doubles the coder's time and memory. A wrong bit in the coder's tables gives the same wrong parity twice. |
| Use the blocks' CRCs, which exist anyway. | A CRC is linear over GF(2), but does not commute with multiplying by an element of GF(2^8). |
| Xor a layer's blocks together. | Two flips in one lane cancel, and a stuck line of memory makes just those. |
| Evaluate each layer at a point of GF(2^32), with the coder's kernel. | Four multiplications for each byte of every share, which is two thirds of the coding itself. |
| **Reduce each layer modulo x^63 + x + 1, with its bytes as coefficients.** | Chosen. It takes two xors a byte, and shows any two wrong bytes. |

Only the last was built. Being a remainder, it also joins across any offset. The upper layers need that: each must be not just a codeword, but the codeword of a stand-in's lower layers, end to end.

The order is to seal, to take fingerprints, and then to take the CRC of the plain fragments. A flip before the seal fails one of the later two, and a flip after it fails at the holder.
That last CRC could be joined from the seals' own, which would save its pass.

## What it costs

These are microseconds for one pack, on 25 servers. Each is the best of 40 trials on one core of a busy AMD EPYC, with the bytes in its cache. A client's pack normally has level 2.

| step | 64 KiB | 1 MiB |
|---|---|---|
| MD5, as before | 92 | 1,510 |
| coding at level 2, as before | 13 | 143 |
| fingerprints of all 25 shares, at level 0 | 14 | 90 |
| the same at level 2 | 21 | 122 |
| comparing those, at level 0 | 2 | 2 |
| the same at level 2 | 13 | 12 |
| BLAKE3 | 9 | 145 |
| one pass of CRC-32C | 1.4 | 21 |

So a write at level 2 gains 43 µs for 64 KiB, and 280 µs for 1 MiB, which is under a fifth of its MD5. A value of several packs also gains a pass of the CRC, and so does a hit in the cache. The whole server's CPU was not measured.

We expected fingerprints to be far cheaper than coding. They run at 25 GB/s, but over twice the pack's bytes, and with the 16-byte vectors that every x86-64 has, while the coder picks GFNI at run time.
Reducing from 4,032 bytes to 63 by way of 504 took 64 KiB at level 0 from 23 µs to 14. Quicker squaring and shifting did not measurably speed up the comparison.
Wider vectors, and one pass that codes, seals and fingerprints each tile, are left to try.

## A second server for moves

A move frees good bytes, and a machine that computes wrongly may also check wrongly. Reading the new pack back would move its bytes once more, and show only the plain fragments.
So the verifier asks every holder for its fingerprints, and for the CRC of its layer 0. That covers parity and upper layers, as they are stored, for about 70 bytes a layer. Only while a plain fragment's holder is down does it read the pack.
A holder that does not answer is left out, if the rest suffice for every layer. Otherwise one faulty server could stop all compaction.
The simulator then showed a verifier with a broken link leaving out a sound holder, whose share was wrong. So each holder that was left out is now asked to verify too. One that cannot is faulty, and the cross-check sees its share later.
That run had spoiled one share of a move. Since a holder may also crash with such a share, which costs one failure and no data, the simulator now spoils the whole pack.

## Choosing among candidates

The hash is checked where bytes are chosen or moved. We took the CRC to be enough for an ordinary read, [until a tester showed otherwise](../bugs/wrong-answers/share-with-same-crc-is-served.md). It costs each voter 17 bytes an extent.

A holder that replaces a share must verify a whole pack. A hash in the pack's row would take a second pass over every joined pack, and 16 more bytes in each planner's memory for every pack.
Hashes in the table of contents would not help old packs. So a candidate for a pack is judged by its live values, through the index. It may be wrong in dead bytes, but it agrees with K stored shares, and nobody reads those bytes. [That was wrong](../bugs/data-loss/repair-spreads-changed-dead-bytes.md): they share their columns with live bytes.
A vote tries one choice, and a set of five has only ten. So for those, where the index cannot tell, the checksum still counts.

An old value of one extent is compared with its ETag when it is moved and gains its hash. One of several extents is not, since that would read the whole value for each.
Its hash is of the bytes that pass its CRC, which every GET returns already, and bytes that a search has chosen are judged by the ETag. So a check would report old damage, as a backup does, and could mend it only if a wrong share had kept the CRC, at odds of one in 2^32.

## Reporting damage

The old list of undecodable packs was in the reader's memory, and was cleared when the whole pack passed its checksum. For a damaged merge that checksum had been taken over the damage, so the report vanished within seconds.
A note on the reader's disk would go with that disk. So the list is replicated, by extent, and freeing an extent removes it. It is in the catalog, because the rest of a set's state goes to subscribers with every update.

The compactor makes the reports. It already finds a pack's values and reads each, and so it also moves the sound ones out of a pack that can no longer be repaired.

The cross-check reads each share from its disk once more for every two rounds of the scrub. Letting the scrub keep fingerprints would save that, but each holder scrubs in the order of its own files, and would have to store them.
At first it read a pack whose plain fragment was missing, as a move's verifier does. On slow links that more than doubled the bytes sent during a repair, so now it only compares the shares that are there.
For an old pack it also reads each live value, since the pack's checksum does not vouch for them. It cannot find a value that an earlier build altered before its checksum was taken: only its ETag shows that.

## A second look

On three and five real servers, a bit was flipped in each `memcpy` in turn of a PUT, a part, a copy and a copied range, with and without caches. Small values were also swept with F servers dead. Other flips struck cached values at rest, a merge's coder, and drains with one server and with a bare majority.
One case altered what was stored: a PUT of 200 bytes with no digest, in two copies that precede its first checksum. A ranged GET from the cache was also wrong once for a flip after its check. Both are the stated limits.

The verifier [refused right moves while a plain fragment's holder was down](../bugs/data-loss/no-move-with-a-server-down.md), and no seed noticed, since they went through later. A report of faulty memory without a cause now fails a run. That failed 11 of 19 seeds with the bug.

The mover used to report every refusal as a fault of its own memory, which could get a sound machine replaced. It now asks a second verifier, or the same one again if there is no other, and blames itself only if that agrees.
Otherwise it logs `move_disputed`. Either way the move is abandoned, and a sound move costs nothing more. The test is `a_flip_in_a_move_is_caught_and_blamed_on_the_mover_only_if_it_was_there`.

## What no check can cover

A request's bytes lie in memory before any code can sum them, if only in the kernel's buffers or as the output of TLS. If one flips there, and the client sent no digest, the server is in the very state that a PUT of the flipped bytes leaves, and it must store those.
Likewise a response lies in memory after its last check. Moving either check narrows its window, at a pass over every byte, and cannot close it. Only the client can: by a digest with its PUT, and by comparing a whole value with its ETag or checksum.

The steps of this mechanism are in [the design](../../docs/design/damage.md#checksums).
