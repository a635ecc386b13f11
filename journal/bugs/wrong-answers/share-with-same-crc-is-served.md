# A wrong share that keeps its CRC-32C is served

**Found by** a model that tested the promises about damage. It is fixed: ranges are now checked by [hash trees](../../decisions/hash-trees.md). What follows describes the first fix, which covered only whole extents.

**How it shows.** Five bytes of one plain fragment are changed on disk, by the CRC's own polynomial. Every server then returns wrong bytes, with 200 or 206.
The change was crafted. Random damage keeps a CRC once in 2^32 times, and a change within 32 bits in a row never does. But `docs/limits.md` makes no such exception for a share that passes its checksums.

**Cause.** A read checks [the block's CRC and the extent's](../data-loss/miscoded-share.md). They have one polynomial, so a change that keeps the first keeps the second.
The extent's hash was checked [only where bytes are chosen or moved](../../decisions/verified-bytes.md#choosing-among-candidates). In one run with merging after 20 s, the share was mended within 50 s.

**Fix.** Every fetch of a whole extent checks its hash too, and reads around a share that fails it. That is the first option below. It costs a pass of BLAKE3, which [takes 145 µs for 1 MiB](../../decisions/verified-bytes.md#what-it-costs).

**Why the rest stayed open.** No small fix is whole.

| option | what it lacks |
|---|---|
| Check the hash on each read of a whole extent. | Ranges stay unchecked, as does a slow download, which is served in pieces. |
| Read the whole extent for each range. | Up to 4 MiB cross the network for a few bytes. That [refused small reads](../data-loss/miscoded-share.md#the-fix) on slow links. |
| Seal blocks with another polynomial. | It takes a new format, and a change can be crafted to keep both. |
| Have holders send the nodes of BLAKE3's tree, where they now send CRCs. | This would be whole for extents that have a hash. It takes a new message, and fragments do not end where the tree's chunks do. |

A client that compares a whole value with its ETag, or with a SHA-256 that it stored, sees the change.

**Test.** `a_share_that_is_changed_without_changing_its_crc_is_read_around`. `a_range_of_a_share_that_is_changed_without_changing_its_crc_is_read_around` was an expected failure until the trees.
