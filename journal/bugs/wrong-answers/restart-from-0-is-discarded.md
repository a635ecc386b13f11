# A redundant encoder that started again from 0 was ignored

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**Found by** a model that listed the manual's admitted limits.

**How it showed.** Each new segment whose name was taken got 200 with `x-shardwright-outcome: duplicate`, and was discarded.

**Cause.** Any put that lost was taken for a copy of the stored segment.

**Fix.** A key keeps 32 bits of the tag of each input's copy. Other bytes from the same input get 409, and count as `refused`. Storing them would destroy an acknowledged segment that viewers and caches hold.
These still succeed, so that a proper restart stops no encoder: a retry, a put with `If-Match`, an init segment, and for a minute a second piece of a segment, if either piece is known to be short.

**Cost.** Four bytes for each input in a segment's row. It begins at level 12.

**A new token** has not put the name. Refusing by the stored copy's age would fail a spare whose front sends a backlog. But a backlog is younger than its token.
So other bytes also get 409 if their token was made over a minute after the segment was stored. That holds for values whose frames were counted or that a playlist has measured, so a new spare may still send its init segment or poster.
It costs one lookup at the voters, only for a put that differs from a segment over a minute old. If the cluster's clock is wrong by over a minute, a spare's copy of a stored segment can get that 409.

**What stays open** is a token that was made earlier. Take a new show that starts from 0 with such a token. Now let the same token be a spare's, whose link was down from the old show's start until that moment.
Its front sends the same names at the same times, with bytes that also differ from the stored ones, and the manual promises it 200. Only the pictures differ, and a server does not decode them. So no rule refuses the one and accepts the other.
`a_restart_from_0_with_a_new_token_is_stored_or_refused` is expected to fail.

**Test.** `an_encoder_that_starts_again_from_0_is_refused_until_the_name_is_free`, `a_restart_from_0_is_refused_if_its_token_was_made_long_after_the_stored_segments` and “an encoder may restart within a segment and with another init segment” (since removed or renamed).
