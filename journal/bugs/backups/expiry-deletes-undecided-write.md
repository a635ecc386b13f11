# An expiry could delete a write that waited for its replay

**Fixed.**

**How it showed.** A key is overwritten in the tail of a recovery's source. While that write [waits for its replay](recovery-reuses-positions.md), the key's older value expires.
A second recovery finds that expiry in its own tail, and replays it as a plain delete, after the write. The newer value was gone, although it had not expired.

**The fix.** A key does not expire while a write to it is undecided. If that write is dropped, the older value expires at a later scan.
Forgetting expiries in a tail would not do: a bucket that one had emptied could not be deleted again.

**Test.** `the_expiry_of_an_older_value_never_deletes_a_write_that_waits_for_its_replay`.
