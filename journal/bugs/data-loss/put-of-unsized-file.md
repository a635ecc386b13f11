# `put` stored nothing of a file that has no size

**How it showed.** `shardwright put KEY /proc/version` stored 0 bytes, and exited with 0.

**Cause.** It trusted the size of any regular file, and those of `/proc` say 0.

**Fix.** A file that says 0, or that does not end where its size says, is first copied to a temporary file, as a pipe is.

**Cost.** One small read for each file, and a temporary file for an empty one.

**Test.** `put_stores_the_contents_of_a_file_whose_size_says_nothing`.

**Tried against it.** Files of `/proc` and `/sys`, and `/dev/null`, were stored as they read.
