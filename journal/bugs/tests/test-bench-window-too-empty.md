# The benchmark's tests needed luck within two seconds

**How it showed.** Tests of the report failed while their process was paused at random. One could also fail with no pause.

**Cause.** A run lasts 2 s however little the machine does meanwhile, so it could end before four objects were imported, or the largest segment was read.
And the fake store tossed a coin between two ways to refuse a write, although a test needs both.

**Fix.** The fake store records what it receives. Each run's report must agree with that record, and runs follow until one has held all the work that the test needs. A run that fails a check ends the test.
The store refuses each large write in both ways. The benchmark is unchanged.

**Cost.** None.

**Test.** `an_import_is_reported_apart_from_live_video_and_read_back`, `the_largest_segments_are_timed_apart_and_still_count_among_all` and `an_importer_that_never_succeeds_has_waited_for_the_whole_run`.
