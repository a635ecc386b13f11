# A `get` into a named pipe succeeded although its reader had died

**How it showed.** By reading, and then on a real server. `shardwright get video/a >(gzip > a.gz)` exited with 0 and said nothing if `gzip` died early, as on a full disk. A shell does not report the status of such a reader, so a script would go on to delete the object.

**Cause.** A closed pipe was never an error, for the sake of `shardwright ls | head`.

**Fix.** It is an error if a value did not all get through. At first that excused standard output, which hid the same failure in `get video/a > >(gzip > a.gz)`. It now goes for `log get` too, and for the secret of a new key or token. Listings are still excused.

**Cost.** `shardwright get video/a | head` exits with 1, as curl does.

**Tests.** `a_get_into_a_named_pipe_fails_if_its_reader_goes_away` and `a_value_or_a_secret_that_nobody_reads_is_a_failure_but_a_listing_is_none`.
