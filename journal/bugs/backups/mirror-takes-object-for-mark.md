# One key's name stopped the mirror

**Found by** a model that tested backups and the mirror. The copy of `.shardwright-mark-notes` was deleted, and then missed.

**Cause.** Any object with that prefix counted as a mark.

**Fix.** Only an empty object with a mark's whole name does. A source's object of such a name counts as one that cannot be copied.

**Cost.** None.

**Test.** `an_object_whose_name_begins_like_a_mark_is_copied_and_stays`.
