# A tail gave heartbeats as lines, dropped `was_latest`, and refused a bucket's key

**Who found it.** A model that tested a user's daily work.

**How it showed.** On a quiet log, `log tail` printed `unknown` with the last position every 2 s. No `delete_version` line had `was_latest`. `log tail --bucket B` got 403 with a key for that bucket.

**Cause.** Unknown operations had been made to parse, and a heartbeat is one. `LogLine` lacked the field. The command took the log's end from the status, which needs a right to all buckets.

**Fix.** The parser tells a heartbeat from an unknown line, `LogLine` has the field, and the end comes from a mark.

**Cost.** None.

**Test.** `a_tail_of_a_quiet_log_gives_no_line_for_a_heartbeat`, `a_buckets_key_tails_its_lines_and_sees_that_a_removed_version_was_the_latest`.
