# A recovery cannot put together a moved value whose extents have equal checksums

This is what remained of [the loss of moved values](recovery-loses-moved-values.md), and takes the loss of more than F voters for good.

**How it showed.** A value or a part has several extents, and is moved while the recovery's source is away. Other bytes in the kept packs have the length and the CRC-32C of one of its extents.
That is so if it consists of pages that each end in their own CRC-32C, and its extents end where pages do. It gets 503, `lost` lists it, and `give-up` frees its pieces. No answer is wrong.

**Cause.** The index had only a CRC for each extent, and an MD5 for the whole value. A table of contents named a piece's value, but not its place in it. So only a whole choice of pieces can be checked.

**What was tried.** The search tried the first match for every extent, then the second, up to the fourth. That gets past a stray match, but not past extents that match each other, which have n! orders.
The order of the pieces in the kept packs is not the value's, since the servers divide the packs to be moved among them, and each writes its own.

**Fix.** A piece is known by [its hash](../../decisions/verified-bytes.md#choosing-among-candidates). A row from before format 11 has none, so a move's table of contents also gives each piece's *origin*: its write's position and MD5, and its offset in the value.
A piece that is moved alone gets a table for that, unless it fills the largest pack. Pieces that an earlier build moved have no origins. For those the first match is tried, and believed only if the whole value has its ETag.

**Cost.** About 28 bytes of table for each moved piece of a value that has several.

**Tests.** `a_recovery_finds_drained_values_of_every_kind_and_takes_no_other_bytes_for_them`, one of whose checks was an expected failure, and `old_pieces_with_equal_checksums_are_told_apart_by_their_origins`.
