# A rewind to a time went back to an old clock fault

**Who found it.** A model that tested the latest fixes against each other.

**How it showed.** One clock was an hour fast while another server was down. After both were mended, a rewind to the time of position 29 went to position 3, deleted keys, and exited with 0.

**Cause.** The position was found by halves. A line that is ordered while the clocks disagree has the latest time that it could be, so the times are not in order.

**Fix.** From what that search finds, the rest of the log is read, and the last line up to the time counts. The command refuses if the next line's time is over 2 s ahead of a later line's, or of the command's own clock. [A wrong time that nothing contradicts](rewind-believes-a-wrong-date.md) is shown by its own line from level 12.

**Cost.** The log after the position is read once more. A client whose clock is slow may be refused a very recent time.

**Test.** `lines_that_a_fast_clock_dated_do_not_take_a_rewind_too_far`.
