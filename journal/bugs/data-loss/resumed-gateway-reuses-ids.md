# A resumed gateway acknowledged a write that never happened

**How it showed.** In the simulator, a gateway carried out a delete, and was taken back to just before it with its memory. Its next delete, of another key, was acknowledged, and the key was still there.

**Cause.** A session numbered its batches one by one. The resumed gateway used the number that its later self had used, and took that batch's outcome for its own. A pack's id could be given other bytes in the same way.
The [rules for resumed servers](resumed-server-trusted.md) left the session open. Closing it at a doubt would not be enough, since a write can come first, and it would fail the writes of every server that has merely been paused.

**Fix.** Each batch skips up to a million numbers. How many depends on the nanosecond at which it begins, which a resumed machine does not repeat, as it may its random numbers. Either its number is fresh, or the later self has released it. The write then gets a 503, and the gateway opens a new session.
On 25 servers the chance that it still picks the same number is 1 in 40,000. That was at first a false acknowledgement. Now two checks refuse it:

- A session keeps a digest with each outcome, and a batch with another digest is fenced. A hash of the writes alone would not do: two clients may delete one key, with a put between them. So it covers that nanosecond too.
- A holder compares a layer that it is sent again with the one that it has, and refuses other bytes.

We meant to drop the gaps then. But a holder that missed the first pack has nothing to compare with. Without gaps nearly every resumption would give it a wrong share, which counts towards pruning until it is audited.
Shares would have to store their pack's checksum for the gaps to go.

**Cost.** A pack's id takes up to three bytes more in records and rows, in a long session. The digest adds 8 bytes to each batch. A subscriber that has been away reloads all the packs of a session from before this change, if one of them has changed.

**Test.** `a_resumed_gateway_does_not_take_its_later_selfs_batch_for_its_own`, `a_resumed_gateway_that_repeats_an_id_is_stopped_by_its_digest_alone` and `a_share_may_come_again_or_grow_but_not_change`.
