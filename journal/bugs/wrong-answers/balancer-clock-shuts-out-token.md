# One balancer's wrong clock got all of a token's writes refused

**How it showed.** By reading. Once a token had written through a balancer with a fast clock, its writes through any other got 503, and so did those through the same one when its clock was put right.
ffmpeg never retries, so it would have lost every segment.

**Cause.** A token kept one time for all [its forgotten writes](../data-loss/balancer-repeats-write.md), whichever clock had given it.

**Fix.** It keeps the greatest time and count for each process of a balancer, and a write is refused only if it exceeds neither. Beyond 16 processes, those with the earliest times share one bound, as all did before.

**Cost.** Up to 400 bytes for each token. A request without a count is still refused after its own balancer's clock is set back, since nothing tells it from a late copy. nginx [sent such requests](nginx-clock-set-back.md) at first.

**Tests.** `a_balancer_whose_clock_is_behind_or_set_back_has_only_its_copies_refused` and “playlists are taken after the balancers clock is set back” (since removed or renamed).
