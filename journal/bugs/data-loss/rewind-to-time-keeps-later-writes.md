# A rewind to a time kept later writes

**Who found it.** A model that tested a user's daily work.

**How it showed.** While objects expired in another bucket, about 12 of 40 rewinds to just before an `rm -r` restored nothing, and exited with 0.

**Cause.** The position was found by halves. An expiry's line has the time of its scan, so the log's times are not in order.

**Fix.** In the search, an expiry can show only that the time has passed. Dating each line no earlier than the last would have needed a new level, and left the old lines wrong.

**Cost.** The search reads through a run of expiries, in pages of up to 1,000 lines.

**Test.** `the_early_times_of_expiries_do_not_mislead_a_rewind_to_a_time`.
