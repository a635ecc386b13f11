# A recovery cannot put together a moved value whose extents have equal checksums

**This is open.** It is what remains of [the loss of moved values](bug-recovery-loses-moved-values.md), and takes the loss of more than F voters for good.

**How it shows.** A value or a part has several extents, and is moved while the recovery's source is away. Other bytes in the kept packs have the length and the CRC-32C of one of its extents.
That is so if it consists of pages that each end in their own CRC-32C, and its extents end where pages do. It gets 503, `lost` lists it, and `give-up` frees its pieces. No answer is wrong.

**Cause.** The index has only a CRC for each extent, and an MD5 for the whole value. A table of contents names a piece's value, but not its place in it. So only a whole choice of pieces can be checked.

**What was tried.** The search tries the first match for every extent, then the second, up to the fourth. That gets past a stray match, but not past extents that match each other, which have n! orders.
The order of the pieces in the kept packs is not the value's, since the servers divide the packs to be moved among them, and each writes its own.

**Cost.** None.

**Test.** One check in `a_recovery_finds_drained_values_of_every_kind_and_takes_no_other_bytes_for_them` is expected to fail.
