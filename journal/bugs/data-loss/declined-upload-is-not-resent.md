# A front lost a large upload that a server had declined

**Found by** a model that tested [declining](../../decisions/many-fronts.md) on real servers. No release had the bug.

**How it showed.** A token's upload of over half the spool reached a busy server 1.5 s late. The front answered 503, which an encoder does not read, and the key stayed empty.

**Cause.** After a second the body goes unasked, and the front cannot keep the start of one so large. The server then declined it, and nothing was left to send to another.

**Fix.** A front lets a server decline only a body that it can keep whole.

**Test.** `only_a_body_that_can_be_sent_again_may_be_declined`.
