# A challenged piece of a stream was stored before the earlier bytes

**How it showed.** A model that tested guards and bad input found it. Two pieces both got 200, and the object had the second one first.

**Cause.** `RawBody::prepend` put the earlier bytes behind a body that was held already.

**Fix.** It puts them in front, under one reservation.

**Cost.** That piece is copied once more.

**Test.** `a_later_piece_that_is_challenged_is_stored_after_the_earlier_ones`.
