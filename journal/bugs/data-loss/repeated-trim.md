# A repeated trim deleted newer appends

**How it showed.** `log trim --before 1000000`, far beyond the end of the log, met a server whose link then failed. The client asked another, and exited with 0. A value was appended and acknowledged. When the link came back the first attempt landed, and trimmed that value too.

**Cause.** The client took every trim for idempotent. But a position beyond the end is lowered when the trim is applied, so it means more the later it lands. `drain` and `keep` were repeated too, although a late one undoes the other.

**Fix.** The client reads the log first, and lowers the position to the end before its first attempt. Every attempt then trims the same lines. Draining and keeping a set count as overwrites, and are not repeated once they may have happened.

**Cost.** One more read for a trim, and three if it is beyond the end. `cluster drain` fails if its one attempt gets no answer, and says that it may have happened.

**Test.** `no_attempt_at_a_trim_reaches_beyond_the_end_of_the_log` and `neither_a_drain_nor_its_cancellation_is_repeated_if_it_may_have_happened`.

**Tried against it.** Trims before 0, 1, 2⁶³ and 2⁶⁴−1, and six at once beyond the end while each server in turn was paused, took no later append.
