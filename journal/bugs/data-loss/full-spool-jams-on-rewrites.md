# A full spool that holds rewrites of a key jams

**Found by** a model, as a tester.

**How it showed.** After an outage of 44 s, a front stored 5 writes a second of 60, and gave up 21 to 79 in each run. Its 40 encoders each rewrote a picture.

**Cause.** A write could take the spool's one reserve before its turn, and then wait for an earlier write that needed it. The rule for jams freed one write each half second, and left it to a server that tired of waiting for its end.

**Fix.** Only a write that has its turn takes the reserve. One that has not, and is held back, keeps no attempt at a server.

The tester proposed that only a write with its turn be left to one attempt too. That would stop ffmpeg's `single_file`, whose recording waits for an empty put that ends with the stream. So that is still done, but only while the earlier write waits for its client.
At first that client had to be silent. A tester then showed that a large upload behind a slow one of its key kept the spool full, so that other tokens' segments could not be sent again: `a_large_upload_behind_a_slow_one_of_its_key_does_not_keep_the_spool_full`.

**Cost.** Such a recording can be sent again only while it fits the common part of the spool, which is three eighths. The tester's backlog of 2,457 writes is stored in under 10 s.

**Test.** `a_later_write_leaves_the_reserve_to_its_keys_oldest_which_can_then_be_sent_again`. `a_spool_that_an_outage_has_filled_with_rewrites_stores_them_all_in_order` has the outage, but was only slower before the fix.
