# A presigned DELETE or copy acted long after its expiry

**Who found it.** A model that tested guards and bad input.

**How it showed.** The holder of two URLs of 3 s sent a stray body slowly. Half a minute later, one deleted and the other copied an object that had just been written.

**Cause.** The expiry was checked only when the head arrived.

**Fix.** It is checked again once a body that is not a value has been read.

**Cost.** A completion or a bulk delete whose document arrives after the expiry is refused.

**Test.** `a_slow_body_does_not_let_a_url_delete_or_copy_after_its_expiry`.
