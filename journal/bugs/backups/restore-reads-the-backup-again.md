# A restore read the backup once for each version of a key

**Found by** a model, as a tester. `f2a1a64e` has it too.

**How it showed.** 400 keys had 100 versions of 2 kB each, written one key after another. Restoring those 80 MB caused 6,415 MB of traffic.

**Cause.** Each round adds one version to every key. It read values together that lay up to 256 KiB apart, and so fetched all the other rounds' values too.

**Fix.** A round bridges only 2 KiB, which is about what a request costs. Values without versions are read in one pass, and keep the wide gap. Keeping the spans in `TMPDIR` would save requests, but could need room for the whole backup.

**Cost.** Up to one read for each version that is written.

**Test.** `the_versions_of_keys_that_were_written_one_after_another_are_read_once`.
