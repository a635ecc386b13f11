# One long upload stopped a front for all encoders

**How it showed.** A model that tested live video found it. Once a recording had passed 240 MiB, another encoder's stream stood still. Of two recordings by one ffmpeg, one was lost.

**Cause.** A growing body kept the common pool and the reserve until it ended.

**Fix.** A body that takes the reserve gives the pool back. If the spool is full and nothing in it is about to be stored, the largest upload that a healthy server is taking [gives up its room](../../decisions/front-without-deadlines.md).

**Cost.** That upload has no second attempt. Others may wait for half a second first.

**Test.** `recordings_that_outgrow_the_spool_are_stored_and_hold_up_no_segment`.
