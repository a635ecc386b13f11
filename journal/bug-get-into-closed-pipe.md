# A `get` into a named pipe succeeded although its reader had died

**How it showed.** By reading, and then on a real server. `shardwright get video/a >(gzip > a.gz)` exited with 0 and said nothing if `gzip` died early, as on a full disk. A shell does not report the status of such a reader, so a script would go on to delete the object.

**Cause.** A closed pipe was never an error, for the sake of `shardwright ls | head`.

**Fix.** It is an error if the pipe was named as the file to write. A closed standard output is still none: its reader is in the pipeline, and has a status of its own.

**Cost.** None.

**Test.** `a_get_into_a_named_pipe_fails_if_its_reader_goes_away`.
