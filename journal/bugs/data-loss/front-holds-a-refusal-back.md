# A front holds a refusal back until its stream has ended

**Found by** a model, as a tester.

**How it showed.** With a revoked token or a late challenge, `curlhttpsink` sent its whole stream and exited with 0, and nothing was stored. That was so for 37 of 240 pipelines, and now and then in the suite.

**Cause.** The socket holds an answer back while bytes lie unread, since they may be pipelined writes whose sender has closed. It took the refused request's own body for those, and waited for 250 ms of silence.

**Fix.** The conversation knows where a body ends, and tells the socket that an answer interrupts its request. Such an answer is held only behind earlier ones, which show that its client pipelines.

**Cost.** None.

**Test.** `a_refusal_is_sent_while_its_own_body_lies_unread` takes the race out: its front never reads the body.
