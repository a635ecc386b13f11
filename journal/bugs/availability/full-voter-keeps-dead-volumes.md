# A restarted voter that was too full to catch up freed nothing on its drives

**How it showed.** In the simulator such a voter dropped the dead shares in its data directory, by a peer's pack table, but kept the dead volumes on its drive.

**Cause.** [A drive's note](../data-loss/old-data-directories-empty-drives.md) was compared only with a current state, which this voter never reached.

**Fix.** Any committed state that is known to continue the note will do: the voter's own, or the one by which it prunes ahead.

**Cost.** None.

**Test.** `a_full_voter_frees_its_drives_too`.
