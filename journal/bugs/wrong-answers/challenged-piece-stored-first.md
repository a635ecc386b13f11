# A challenged piece of a stream was stored before the earlier bytes

**How it showed.** A model that tested guards and bad input found it. Two pieces both got 200, and the object had the second one first.

**Cause.** `RawBody::prepend` put the earlier bytes behind a body that was held already.

**Fix.** It puts them in front, under one reservation.

**Cost.** That piece is copied once more.

**Test.** “a later piece that is challenged is stored after the earlier ones” (since removed or renamed).
