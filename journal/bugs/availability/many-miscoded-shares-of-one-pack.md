# Many miscoded shares of one pack can keep it from being read

**It is open only for sets of over 25 servers,** which are no longer made. In any other, [the search goes on until it has tried everything](../../decisions/hash-trees.md#the-search), so the value is late at worst. The limit of a million decodings, below, is gone.

**How it showed.** Six of 25 servers were down, and six others held shares of one pack that were wrong in the same byte, under valid checksums. That is twelve failures, so the value should have been readable.
With all servers up, eleven such shares were enough. Faulty memory strikes one server, and not the same byte on many. One gateway codes all the shares of a pack, though, so a fault there can make many of them wrong.

**Cause.** A vote finds wrong shares while at most half of the spare ones are wrong in a column. Beyond that only the value's checksum can tell the right ones, and a read tried about 90 choices. Here one of 27,132 was right.

**First fix.** The reader [tries every choice](../data-loss/search-matches-by-chance.md), in about a second. But among 5.2 million choices a wrong one matches a 32-bit checksum in one pack of 800.
So the search counted each match's likely rivals, and refused a doubtful one. That left 503 for seven garbled shares with five servers down, or twelve with none, and a wrong answer for up to one such value in 500,000 where not every choice could be tried.

**Fix.** Each extent has [128 bits of BLAKE3](../../decisions/verified-bytes.md#choosing-among-candidates). The checksum still finds the matches, since the search needs its linearity, and the hash judges them. The counting of rivals is deleted.
We had thought that no stronger hash could help old values, or a holder that must verify a whole pack. But an old value has its ETag, and a pack is right enough if all its live values are.

**What is left** is time. Where upper layers are needed each choice takes a whole decoding, and a set of over 25 has too many choices to try them all. The limit of 8,192 decodings guarded against chance matches, and is now a million, tried 128 at a time.
An old value is judged through the index, so that takes a leader and a readable table of contents. If its own table is spoiled too, the audit of the whole pack decodes that.

**Tests.** `twelve_shares_that_are_garbled_in_one_column_are_read_around`, which was an expected failure; `wrong_bytes_that_match_the_checksum_are_refused_even_if_nothing_else_does`;
`six_shares_that_are_wrong_in_one_column_are_read_around_with_six_servers_down` and `an_extent_is_found_while_its_level_leaves_enough_right_shares`.

## Larger sets, and upper layers

**Found by** a model that gathered what this journal leaves open. In a set of 37, 17 garbled shares kept a value at 503, since one choice in 900 million is right.

**Fix, in part.** Shares that were spoiled separately are wrong in different ways in different columns. The columns' syndromes then span one vector for each wrong share, and no right share's, as long as one spare share is left over (`erasure/src/dispute/misfits.rs`).
That takes no search. Each layer is sifted in that way and then put to the vote, from the top down, so the stand-ins count as witnesses. So any set, at any level, reads around F−1 garbled shares, or F/2 that are wrong in any way. Servers that are down count against those.

**Cost.** Up to F+1 more decodings, on the thread for searches, and only once a vote has failed.

**Why the rest is open.** With F wrong shares, or with more than F/2 that are wrong only in the same few columns, the code itself cannot tell: wrong choices agree as well as the right one. Only the value's checksum can, and we know no way to use it but to try choices. A set of 101 has 10^29.
Checksums of each share in the pack's record would end the search. They would take 4 bytes for each server and layer, in a record of about 100, and would not help where the gateway was at fault. That was not built.

**Tests.** `all_but_one_of_the_tolerated_shares_may_be_garbled_in_any_set_at_any_level` and `a_large_set_reads_around_all_but_one_of_the_garbled_shares_that_it_tolerates`.
`a_large_set_reads_around_eighteen_shares_that_are_wrong_in_one_byte` is expected to fail.
