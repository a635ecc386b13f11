# A front did not repeat a write just under its limit

**Found by** a model that tested live video.

**How it showed.** A playlist of 2,000 bytes under 16 MiB got one attempt. The same held for any write near 256 MiB.

**Cause.** The head and 64 bytes for each piece counted towards the limit.

**Fix.** The limit is one for the body. Its overhead may go an eighth beyond that, which only pieces of under 512 bytes exceed.

**Cost.** That overhead is not counted in the spool.

**Test.** `a_body_as_large_as_the_limit_can_be_sent_again_and_a_larger_one_cannot`.
