# At a front, an upload that was still arriving held up copies from its key

**Found by** a model, as a tester, before the change that caused it was released.

**How it showed.** While a client uploaded a key slowly, its credential's copies from that key got no answer. A waiting copy held up the puts of its own key too.

**Cause.** Copies had just been made to follow the spooled writes that could undo them. That included signed writes whose clients were still waiting, which are concurrent, and need no order.

**Fix.** A copy follows a signed write only if its client has left.

**Cost.** None.

**Test.** `a_signed_upload_that_is_still_arriving_holds_up_no_copy_from_its_key`.
