# A put whose `If-None-Match` did not parse overwrote the object

**How it showed.** A PUT with `If-None-Match: "*"`, `*, "x"` or an empty value replaced the object that its sender meant to spare.

**Cause.** Tags that did not parse were dropped, and no tag left meant that any value differs.

**Fix.** Such a write gets 400. A tag that could be another store's still matches nothing, as HTTP says. At first it had to be quoted, which failed three of ceph's s3-tests: S3 takes it bare too.

**Cost.** None.

**Test.** `a_write_whose_if_none_match_does_not_parse_is_refused`.

**Tried against it.** Fifteen odd values of each of `If-Match` and `If-None-Match`, on puts, copies, completions and deletes, changed nothing that they should have spared.
