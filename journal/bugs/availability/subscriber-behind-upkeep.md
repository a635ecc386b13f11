# A subscriber's requests waited behind its relay's merging

**How it showed.** On links of 2 Mbit/s, listings through a second set got 503 while a voter sent the shares of a volume.

**The cause.** Subscribers ask for listings and for their set's changes on the connection for background work. So any answer over 4 KiB went to the end of the link's queue for repair and merging.

**The fix.** A relay's answers have the rank of clients' reads, on whichever connection (`runtime/src/rpc/peers/calls.rs`).

**The cost.** A subscriber that loads its pack table now shares the link with clients as an equal.

**The test.** `a_subscriber_does_not_wait_behind_its_relays_upkeep`.
