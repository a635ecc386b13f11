# A rewind to a time undoes a write that a fast clock dated

**Who found it.** The model that fixed the search for the position.

**How it showed.** With one server down and one clock 10 s fast, a key is put. Nothing is written for 11 s. A rewind to a second after the put deletes the key.

**Cause.** The line has the latest time that it could be, and does not say so. Once that time has passed, only [a later line with an earlier time](rewind-goes-back-to-a-clock-fault.md) shows it.

**Fix.** From level 12, a line whose time is in doubt by over 2 s says how early it may have been. That is rounded to a power of two, and kept in the highest byte of its time, so no row or message changes its shape. The rewind refuses a time that lies within the next line's doubt, and asks for a position.

**Cost.** Such batches are applied on one thread. A leader that has heard no majority of clocks has no lower bound, and marks nothing; nor do lines from before level 12.

**Test.** `a_rewind_to_a_time_keeps_a_write_whose_wrong_date_has_since_passed`.
