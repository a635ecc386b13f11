# One date matched two values

**How it showed.** A key was read, and overwritten in the same second. `If-Modified-Since` then got 304, and `If-Unmodified-Since` a range of the other value. So did a copy's conditions, and a put after a delete.

**Cause.** HTTP's dates have whole seconds.

**Fix.** An object notes whether its key had another value in its second, and then no equal date matches it. A delete leaves its tombstone until that second has passed.
Dating the overwrite a second later would need no flag, but a playlist that is written five times a second would run ahead without end.

**Cost.** A byte in each row, and two rows for a second or two when a key is deleted in the second of its put. A client that has the later value cannot prove that by its date either: it gets the value again, or 412.
Rows from before format 11 have no flag. Flagging them all would end every 304 by date.

**Test.** `a_date_never_matches_another_value_of_the_same_second`.
