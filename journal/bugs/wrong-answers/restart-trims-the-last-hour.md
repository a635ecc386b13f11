# After a restart, the default history lost lines that were minutes old

A model that tested the order of the log found it.

**How it showed.** A burst wrote 1.1 GiB of lines, and the server restarted. Three minutes later a reader got 410.

**Cause.** A voter knew the lines' ages only from samples in its memory. It took earlier lines to be spread over the hour before its start, and all to be of one size.

**Fix.** It reads the times and sizes of 64 rows across the history, and counts as old only the parts that end over an hour ago. The size is still an estimate, with a margin of 5%.

**Cost.** 64 reads every 30 s on each voter, once history has half its default size.

**Test.** `an_hour_is_kept_through_restarts_and_changes_of_the_rate_and_of_the_keys_length`.
