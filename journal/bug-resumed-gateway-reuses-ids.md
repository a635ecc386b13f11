# A resumed gateway acknowledged a write that never happened

**How it showed.** In the simulator, a gateway carried out a delete, and was taken back to just before it with its memory. Its next delete, of another key, was acknowledged, and the key was still there.

**Cause.** A session numbered its batches one by one. The resumed gateway used the number that its later self had used, and took that batch's outcome for its own. A pack's id could be given other bytes in the same way.
The [rules for resumed servers](bug-resumed-server-trusted.md) left the session open. Closing it at a doubt would not be enough, since a write can come first, and it would fail the writes of every server that has merely been paused.

**Fix.** Each batch skips up to a million numbers. How many depends on the nanosecond at which it begins, which a resumed machine does not repeat, as it may its random numbers. Either its number is fresh, or the later self has released it. The write then gets a 503, and the gateway opens a new session.
On 25 servers the chance that it still picks the same number is 1 in 40,000.

**Cost.** A pack's id takes up to three bytes more in records and rows, in a long session. No format has changed. A subscriber that has been away reloads all the packs of a session from before this change, if one of them has changed.

**Test.** `a_resumed_gateway_does_not_take_its_later_selfs_batch_for_its_own`.
