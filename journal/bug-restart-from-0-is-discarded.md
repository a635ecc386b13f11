# A redundant encoder that starts again from 0 is ignored

**Found by** a model that listed the manual's admitted limits.

**How it showed.** Each new segment whose name is taken gets 200 with `x-shardwright-outcome: duplicate`, and is discarded. ffmpeg does not read that header.

**Cause.** The first whole segment of a name wins, and a write that loses succeeds. Both are promised.

**Fix.** None yet. To store the new segment would destroy an acknowledged one that viewers and caches hold. To refuse it would stop an encoder that comes back within a segment, or that sends its init segment again. Neither was built.

**Cost.** The operator must number segments from the clock, or give each run a new directory.

**Test.** `a_channel_that_starts_again_from_0_is_stored`, which is expected to fail.
