# The mirror could lose its last notes for a restore

**How it showed.** By reading. If the mirror's machine lost power, up to a quarter of a second of [notes](restore-guesses-from-copy.md) were missing, although their writes had reached the copy.
A restore could then take a value that had been written again for the old one.

**Cause.** The notes were synced only with the progress, four times a second.

**Fix.** A write to the copy waits until its note is synced. Writes that wait together share one sync.

**Cost.** That wait, for each key.

**Test.** `nothing_is_written_to_the_copy_until_a_mark_that_covers_it_is_on_disk`.
