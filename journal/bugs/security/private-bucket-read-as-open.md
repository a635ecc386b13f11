# Anyone could read a private bucket that had the name of a deleted open one

**How it showed.** By reading, and then on real servers. One server was paused for a moment. Meanwhile an open bucket was deleted, a private one was created under its name, and an object was put there. Anonymous
requests to that server then got the object and the listing, 24 times of 24, from voters and from subscribers. The same went for what was put just after a bucket had been closed.

**Cause.** The request was authorised by the server's own copy of the configuration, which may be 4 s old. Its lookup was linearizable. So an old permission was applied to new data.

**Fix.** A read that only an open bucket allows is checked again after its lookup, against a configuration that is at least as new as what it found. Waiting reads [already were](waiting-read-outlasts-revocation.md).

**Cost.** None to a voter's read of an object. A subscriber's copy is up to 250 ms old, so an anonymous read of a newer object waits for one more read of the log's end, which it shares with others. So does an anonymous listing, or a
refusal such as 404 or 416, on any server.

**Test.** `a_server_that_still_takes_a_bucket_for_open_shows_nothing_that_was_put_since`.

**Tried against it.** A paused server was asked for what had been put after its bucket was closed: by ranges, parts, conditions, waiting reads, an empty object, a listing with a delimiter, and HeadBucket. All 30 got 403.
A missing key did get 404, so for those seconds a stranger who guessed a name could tell whether it existed. That is now checked again too.
