# A backup never ended beside a consumer that trims

**Found by** a model that tested backups, on `aa6ef53e`. An earlier fix had caused it.

**How it showed.** With one key for a single bucket, twenty trims a second and a store 30 ms away, `backup run` gave no head and no message.

**Cause.** The run read the log to see that no bucket had passed to another owner between its snapshot and its reading of the credentials. Any trim hid that part of the log, so it began again, in silence.

**Fix.** It lists the buckets before the snapshot and after the credentials. A bucket with the same date in both has not passed on. Only the others need the log. A run that begins again says so.

**Cost.** Two listings of the buckets for each head.

**Test.** `a_trim_before_the_credentials_are_read_does_not_begin_the_head_again`.
