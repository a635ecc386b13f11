# Clips of a joined fMP4 stream were refused, some for good

A model, as a tester, had 4 of 60 clips refused with no fault. A restart of `record` at the wrong moment made that last.

`join` renews its init segments and keys just after a playlist, and `record` took a file that was newer than its playlist for another run's. A name in a playlist's `.copies/` never gets other bytes, so it is now trusted, also where a record has it in doubt. That costs nothing.

The test is `an_init_segment_that_join_has_just_renewed_is_not_in_doubt`.
