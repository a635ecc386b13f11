# The search around miscoded shares could accept wrong bytes

**How it showed.** By arithmetic first, and then in the simulator. Two shares of nine were miscoded, one of them so that a wrong choice of shares had the value's CRC-32. The client got those wrong bytes.
By chance, that befalls one choice in 4.3 billion. But a search that had failed was repeated by each read and audit, with about 90 choices, most of them new and random. So a pack with twelve wrong shares of 25,
and 5.2 million choices, ran a risk that grew towards one in 800. The holders would then have replaced their right shares to match.

**Cause.** The first choice that passed the checksum was believed, however many had been tried and whatever the other shares said.

## The fix

The search (`node/src/read/choices.rs`, `erasure/src/dispute`) has no randomness any more, so repeating it adds no risk. It has three steps.

1. **A vote,** by Berlekamp-Massey. That gives one candidate, which is right if at most half of the spare shares are wrong in each column.
2. **Every choice of K fragments.** The code and the CRC are both linear, so a choice's checksum takes about 40 look-ups in a table, and no decoding. All 5.2 million took 0.9 to 1.3 s on one core, for packs of up to 68 MB.
   A match must be the only one, which no wrong match is while any K shares are right. In case none are, it must also have at most 32,768 *rivals*: wrong choices that can be expected to look as good.
   Each spare share that agrees with a match divides those by about 256, and one that differs in a single bit by about 32. A match with at most one rival is as good as any read's, and ends the search.
3. **8,192 fixed orders** of whole shares, 128 at a time, if there are upper layers, or if the set has too many choices to try them all.

So the chance of wrong bytes, for one extent with many miscoded shares and one group of servers that answer, is about:

| | at most F failures | more |
|---|---|---|
| at level 0, in a set of up to 25 | one in 4.3 billion, as for any read | one in 130,000 at most |
| otherwise | one in 500,000 at most, if all the orders are needed | one in 100,000 at most |

To check the count of rivals, we examined every choice in eight cases that had no right one. Between 15,828 and 26,612 would have been believed, and at most two would have ended the search.

**Cost.** A search that the vote does not end takes one thread for about a second. Each server makes one at a time, in 64 MiB of memory that other decodes no longer share, and remembers the last 4,096.
The old search would have found any right choice in the end. This one refused some, until [a hash replaced its counting of rivals](../availability/many-miscoded-shares-of-one-pack.md). No format or message has changed.

**Tests.** `a_choice_of_shares_that_matches_the_checksum_by_chance_is_not_served_or_written`, `no_wrong_match_is_believed_while_any_choice_is_right` and `one_match_among_millions_of_choices_is_not_believed`.
