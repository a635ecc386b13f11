# A joined manifest's clock and events were frozen

A model, as a tester, found that an event which was added to a running period was never published. A `direct` clock kept its first value, and dash.js then played nothing.

The root and each period were copied once. The root's children, and the last period's `EventStream` and `ContentProtection`, are now taken from each version, and events move with a period that begins in mid-stream. A `direct` clock is dropped, since a stored file cannot tell the time. The cost is that players then need another clock, or their own.

The test is `events_keys_and_clocks_are_taken_from_each_version_and_events_move_with_their_period`.
