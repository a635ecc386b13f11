# Many miscoded shares of one pack can keep it from being read

**A part of this is open.** The reader then gets 503, no share is dropped, and [`status` and `lost` report it](bug-undecodable-value-unreported.md).

**How it showed.** Six of 25 servers were down, and six others held shares of one pack that were wrong in the same byte, under valid checksums. That is twelve failures, so the value should have been readable.
With all servers up, eleven such shares were enough. Faulty memory strikes one server, and not the same byte on many. One gateway codes all the shares of a pack, though, so a fault there can make many of them wrong.

**Cause.** A vote finds wrong shares while at most half of the spare ones are wrong in a column. Beyond that only the value's checksum can tell the right ones, and a read tried about 90 choices. Here one of 27,132 was right.

**Fix.** The reader [tries every choice](bug-search-matches-by-chance.md), in about a second; that entry has the cost. With the rare exceptions below, 25 servers now read around any eleven failures, and around twelve if six or more of them are servers that are down,
or if the wrong bytes differ in one bit each, or are not all in one column.

## What is left

- **Twelve failures, of which seven or more are shares with the same byte garbled.** Any 13 shares decode to something, and no fourteenth agrees with the right ones, so the checksum is all the evidence. There are 77,520 choices with five servers down,
  and 5.2 million with none. The reader finds the one that matches, but cannot tell this case from that of one more wrong share. In that, no choice is right, and yet one matches in one pack of 55,000 to 800. It would be served, and the right shares replaced.
  That case is the likelier: it takes only a gateway that garbles all the parity, and one server that is down for a while. So the reader refuses. Once a server returns with a right share, the value is read.
- **Two matches.** With ten or more failures and too many garbled shares for a vote, a wrong choice matches beside the right one in up to one pack of 800. Neither is believed.
- **Choices that are not all tried.** If fewer than K shares are right, upper layers are needed, and each choice takes a whole decoding. Only 8,192 are tried, which nearly always is enough while one in 1,000 is right.
  A set of more than 25 servers has too many choices even of fragments, and about a million of those are tried.
  Such a search cannot see that a match is the only one, so it [believes a wrong one](bug-search-matches-by-chance.md#the-fix) for up to one value in 500,000. That is by arithmetic, and has no test.

No search can mend the first two, since the shares and 32 bits do not hold the answer. That takes a stronger checksum of each extent, or one of each share, in every row of the index, and would not help the values that are stored already.
An ETag is stronger, but covers a whole value, which may lie in many packs and sets. A holder has to verify one whole pack, dead values and all, before it replaces its share.

**Cost.** A read that has to search takes about a second more, on one thread.

**Tests.** `six_shares_that_are_wrong_in_one_column_are_read_around_with_six_servers_down`, `twelve_shares_that_are_wrong_in_one_bit_are_read_around_and_replaced` and `an_extent_is_found_while_its_level_leaves_enough_right_shares`.
`twelve_shares_that_are_garbled_in_one_column_are_read_around` is an expected failure; it does demand that the value is reported.
