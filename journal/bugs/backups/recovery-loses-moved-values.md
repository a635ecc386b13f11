# A recovery lost values that were moved while its source was away

It took the loss of more than F voters for good.

**How it showed.** A voter was down or behind, and a set meanwhile merged, compacted or drained some packs. The other voters' disks were then lost, and `cluster recover` went on from that voter.
Values that no client had touched got 503, and `lost` listed them, although every disk of their set was intact. In one drill 13 s of absence cost 27 values. No answer was wrong.
If such a value was one of the survivor's last writes, it was undone.

**Cause.** A move is a write to the index, and the set frees the old pack once a majority has committed it. The survivor's index still names the old pack.
The new one was kept, like [the shares of any lost write](../../../docs/runbooks/disaster.md#the-first-set-is-lost), until `cluster give-up`. But nothing looked for values in it.

**Fix.** A set could free a moved pack only once every voter has the move, but then one voter that is down would stop all reclaiming. So the leader searches instead, for as long as shares are kept (`node/src/maintenance/rescue`).

- A kept pack has no row. But its fragments' length gives its own to within K−1 zeros, which is enough to decode it. Its table of contents is the one that ends there, and a pack of moves that has none is a single value.
  Earlier builds wrote the same packs.
- The names in the table are not used, since the lost history may have overwritten a key. A CRC is too weak as well: all values of one length that end in their own CRC have the same.
  Bytes are taken only if they have the extent's length and CRC, and give the whole value the MD5 of its ETag.
- They are written again by an ordinary move, which takes effect only if the row still names the old place. Nothing else is stored, so after a restart or an election the search begins again with what is left.
- `give-up` is refused, and no doubtful write is undone, until a search has found nothing more to move, and has left out no pack that absent servers could supply.
- A search sees only the values in the index, so it holds only until a doubtful write is settled. At first it held a moment longer, and of two doubtful writes of one key the earlier could be undone unsearched.
  Nor does a write wait for a search if an earlier build has already given up the kept packs.
- `status` and `lost` say that values which seem lost may yet be found.

**Cost.** Nothing before a recovery, and no stored format has changed. There are three new requests between servers. After a recovery that has lost any value, the leader reads the index, and the sets read all their kept packs:
once for every 262,144 lost extents, once more if some stay lost, and again under each new leader. What is found takes room twice until `give-up`.
While a value is missing and a set is down, the search is repeated, and `give-up` and the undoing of writes wait.

**What it does not find.** A value that was moved into a pack of the first set which went with the voters' disks. And a value of several extents
[that have the same length and CRC](recovery-confuses-equal-checksums.md), which hashes have since mended.

**Tests.** `a_recovery_keeps_the_values_that_were_only_moved_while_its_source_was_away`, `a_recovery_keeps_the_values_that_were_compacted_while_its_source_was_away` and
`a_recovery_finds_drained_values_of_every_kind_and_takes_no_other_bytes_for_them`.
Unit tests: `a_search_says_nothing_of_a_value_that_an_undone_write_has_uncovered` and `no_write_waits_for_a_search_of_packs_that_have_been_given_up`.
