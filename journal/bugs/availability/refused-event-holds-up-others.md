# One refused event held up other keys' events

A model, as a tester, had a receiver refuse one event for good. 1,623 of 25,000 others never came.

Keys share 16 lanes, and a lane repeated its first event until that was accepted.

When an event is refused by itself, all of its key's now go to the back of their lane, behind any key that has not been refused. 20,000 of them still fill the queue. And the pause after a failure stays, for receivers that are down, so 400 newly refused keys delayed others by 18 to 54 s. The state stays before that event, so a restart repeats all since, and the lag goes on rising. That is the cost, with a failed request each time that its turn comes.

The same tester read that any bucket's administrator can send events to any queue. That is as documented, and `notify` gets only those of the buckets that its key may read.

The tests are `an_event_that_is_always_refused_holds_up_only_its_own_key` and `a_key_for_one_bucket_gets_no_events_that_another_bucket_sends_to_its_queue`.

A model, as a tester, then had 400 keys refused, which delayed others by up to 54 s. The lane paused for up to 2 s after each refusal. It now pauses only while all of its keys have been refused, or if the receiver gives no answer, or 408, 429 or 502 to 504. So a receiver that answers 500 to everything gets one request for each waiting key before the pauses begin. The test is `hundreds_of_refused_keys_hold_up_no_other`.
