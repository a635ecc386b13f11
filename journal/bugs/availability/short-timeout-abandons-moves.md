# With a short request timeout, a merge was written and abandoned again and again

**Found by** a model that ran servers with unequal settings. With no clients, they wrote and dropped shares for 138 s.

**How it showed.** In the simulator, with `request_timeout_ms` at 300 and disks that take 200 ms, 23 volumes were abandoned in 100 s. The first run's logs are gone, so it may have had another cause.

**Cause.** A holder had half of the clients' timeout to store its share of a volume, although no client waits for that.

**Fix.** The timeout for the steps of a move is at least a second.

**Cost.** With such a setting, a move leaves a hung holder up to half a second later.

**Test.** `a_merge_gets_done_with_a_short_request_timeout_on_slow_links`.
