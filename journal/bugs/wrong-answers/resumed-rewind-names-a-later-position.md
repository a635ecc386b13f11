# A resumed rewind names a position that undoes only part of it

**Found by** a model that tested the operator's tools. A rewind of 3,000 keys was killed and run again. Rewinding to the position that the second run printed left about 100 keys rewound.

**Cause.** Each run printed the log's end at its own start.

**Fix.** A rewind keeps its first position in the name of an unfinished upload, which it aborts when it is done. A rewind of the same name to another position aborts it too.
We thought of finding the first run's writes in the log, but a client's delete of a new key looks just the same.

**Cost.** Three requests for each rewind.

**What remains.** If the upload is refused, or a lifecycle rule aborts it, only the first run's output has the position.

**Test.** `a_resumed_rewind_names_the_position_that_undoes_all_of_it`.
