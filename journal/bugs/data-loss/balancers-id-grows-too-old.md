# A balancer lost a recording of over ten minutes

**Found by** a model that tested live video, with HAProxy. nginx's case was found by reading.

**How it showed.** ffmpeg published HLS, and recorded the show to one object with the same token. The recording got 503 at its end.

**Cause.** That of [the front's loss](front-id-grows-too-old.md). HAProxy dated the recording's write id when its buffer was full, and the servers had since forgotten the ids of later segments.
nginx did the same for a streamed upload that it passes to a front, which keeps an id that it is given.

**Fix.** HAProxy gives no id to a write that it cannot repeat, unless that is a playlist. nginx leaves the id to the front.

**Cost.** The files must be printed again.

**Test.** `a_recording_is_stored_although_the_ids_of_later_segments_have_been_forgotten`.
