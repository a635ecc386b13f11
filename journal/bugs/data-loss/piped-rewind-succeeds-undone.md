# A rewind into a closed pipe exited with 0, undone

**Who found it.** A model that tested a user's daily work.

**How it showed.** `bucket rewind --yes --allow-missing | head` changed nothing, and succeeded under `pipefail`.

**Cause.** A closed pipe was excused for every command, and a rewind prints before it writes.

**Fix.** It is not excused for a rewind that makes changes, nor for `may-stop`.

**Cost.** None.

**Test.** `a_rewind_that_a_closed_pipe_stops_does_not_succeed`.
