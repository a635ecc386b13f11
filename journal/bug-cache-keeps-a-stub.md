# A cache can keep a stub that is then replaced

**This is open.** No playlist lists a stopped encoder's stub. But a DASH player finds segments by the clock, and can fetch the stub before the other encoder's upload begins. It is served like any segment, so a cache may keep it.

**Left to try.** Serve a segment that is shorter than the one before it with `no-store`, while another input is publishing.

**Test.** `no_cache_may_keep_a_stub_that_is_then_replaced` has the expected failure.
