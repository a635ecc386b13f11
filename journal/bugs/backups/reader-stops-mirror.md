# A key that could only read could stop another's mirror

**How it showed.** In a review of [the pins](mirror-resumed-source.md), a second read-only key asked for a few thousand pinned marks within seconds. The running mirror stopped.
Once the log had been trimmed, it would go on only with `--start-over`.

**Cause.** A full table forgot the reader that was furthest behind, whoever had filled it. The mirror of an idle source is always that one.

**Fix.** A reader's id begins with a hash of its access key's id, and the key that has the most readers loses one. So give each mirror a key of its own.

**Cost.** None. The rows have the same form.

**Test.** `no_access_key_drives_out_the_pin_of_another`.
