# A streamed upload through a balancer is lost if its server dies

**This is open.** Under a streamed prefix, the printed HAProxy and nginx files pass a chunked PUT on at once. Neither program can repeat a body that it has passed on, and ffmpeg does not retry. The put was never acknowledged, but the segment is missing unless a second encoder's went to another server.

**Left to try.** Route by token as well as by key, so that two encoders never meet at one server.

**Test.** `chunks_pass_at_once_both_ways_and_only_a_commit_ends_a_viewer_cleanly` has the expected failure.
