# An upload that outlasted a drain by a minute got 503

**How it showed.** With no fault, a slow upload had stored its first packs in a set that was then drained. A minute after the set's other values had left, it got 503. During that minute, `status` did not say what the drain was waiting for.

**Cause.** [The drain's wait for uploads](drain-fails-uploads.md) ended after a minute, whether or not they were alive. That was to stop a client from keeping a set for ever. It also ended the wait for a gateway
that has died with its set's majority, and that nobody therefore fences.

**Fix.** The minute counts from an upload's last sign of life. A guest with an open batch already changed its session every 2 s, and now a leaving set's own gateways do too.
Only a batch that has been open for 10 s renews the wait, so a stream of short writes cannot. `status` says `the drain waits for uploads through these servers`.

We did not let an upload go on in another set. One record orders all its packs, in one set, so its gateway would have to copy up to 5 GiB while the client waits.

**Cost.** A client that may write, and keeps an earlier upload trickling, holds the drain until the operator restarts the server that `status` names. One that falls silent is dropped after 30 s, as ever.
The report that a set gives for `status` has one more field. Nothing stored has changed.

**What it does not cover.** The drain waits for uploads into the set, not for those that its servers pass to other sets. Clients can begin those at any time, so the drain might never end. They [fail when the servers exit](drained-server-drops-requests.md).

**Tests.** In the simulator: `a_drain_waits_for_an_upload_of_several_minutes_and_says_so`, `a_drain_ends_when_the_upload_that_held_it_is_abandoned` and `a_drain_does_not_wait_for_the_upload_of_a_set_that_has_died`.
