# An encoder's restart stopped a growing clip

**Fixed.** With `-hls_start_number_source epoch`, as the manual advises, a restart makes a playlist's numbers jump. `record` has read every version, so it knows that nothing was skipped. But `clip` is woken by the same line of the log. If it read the playlist before `record` had written its page, it took the jump for a hole, and exited with 1. That ended 2 of 4 start-over clips on real servers, with `record` running.

A growing clip now looks again for up to 10 s before it gives up at a hole, which also covers a change of recorders. The test is `start_over_goes_on_if_it_reads_a_restart_before_record_does`.

The wait is a timer because nothing stored says whether a recorder is still coming. A clip that is begun in that same moment still fails, and works when it is run again.
