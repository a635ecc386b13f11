# A rewind to a time undoes a write that a fast clock dated

**Who found it.** The model that fixed the search for the position.

**How it showed.** With one server down and one clock 10 s fast, a key is put. Nothing is written for 11 s. A rewind to a second after the put deletes the key.

**Cause.** The line has the latest time that it could be, and does not say so. Once that time has passed, only [a later line with an earlier time](bug-rewind-goes-back-to-a-clock-fault.md) shows it.

**Fix.** None yet. The log's lines would have to tell the earliest time too. The rewind removes no version, and can be undone.

**Test.** `a_rewind_to_a_time_keeps_a_write_whose_wrong_date_has_since_passed`.
