# A redundant encoder that started again from 0 was ignored

**Found by** a model that listed the manual's admitted limits.

**How it showed.** Each new segment whose name was taken got 200 with `x-shardwright-outcome: duplicate`, and was discarded.

**Cause.** Any put that lost was taken for a copy of the stored segment.

**Fix.** A key keeps 32 bits of the tag of each input's copy. Other bytes from the same input get 409, and count as `refused`. Storing them would destroy an acknowledged segment that viewers and caches hold.
These still succeed, so that a proper restart stops no encoder: a retry, a put with `If-Match`, an init segment, and for a minute a second piece of a segment, if either piece is known to be short.

**Cost.** Four bytes for each input in a segment's row. It begins at level 12.

An input that has not put the name, such as one with a new token, still gets `duplicate`. Its requests are just those of a spare that lags, and so are its timestamps.
Refusing by the stored copy's age would fail a spare whose front sends a backlog. So that case is open, and `a_restart_from_0_with_a_new_token_is_stored_or_refused` is expected to fail.

**Test.** `an_encoder_that_starts_again_from_0_is_refused_until_the_name_is_free` and `an_encoder_may_restart_within_a_segment_and_with_another_init_segment`.
