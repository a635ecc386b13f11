# A slow clock made an overwrite "not modified"

**How it showed.** A key was overwritten through a server whose clock was 30 s behind, and its `Last-Modified` went back. `If-Modified-Since` got 304 for the changed object,
and a download that resumed with `If-Unmodified-Since` joined two versions.

**Cause.** A write was dated by its gateway's clock, and nothing kept a key's dates in order.

**Fix.** Writes are dated by [a majority's time](../data-loss/wrong-clock-expires-early.md), and so is the `Date` header. The state machine dates no write before a time that is known to have passed, nor before the
object that it replaces. If that object's date lies ahead, as when an earlier build had a fast clock, the new one is a second later. Deleting such an object leaves its date in a tombstone until the date has passed.

**Cost.** Two rows for each tombstone, and one more lookup for each put while there are any. A key whose date lies ahead stays ahead for as long as it is written more than once a second.
As in S3, two writes within one second have the same `Last-Modified`.

**Tests.** `an_overwrite_is_modified_whichever_clock_is_wrong`, and `a_date_that_lies_ahead_moves_only_its_own_key_and_outlives_a_delete`.

**A bug that the fix caused.** A tombstone was at first named by its whole key, twice, so deleting a key whose date lay ahead made the index larger. The simulator found full voters that deletes then
could not free, in 2 of 150 runs that filled them. A tombstone is now named by a checksum of the key. Test: `deleting_a_long_key_whose_date_lies_ahead_frees_room_in_the_index`.
