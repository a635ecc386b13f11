# A write that raced with a change of versioning told the wrong id

**How it showed.** Ten clients wrote while versioning was enabled and suspended 100 times. Of 1,363 writes, 101 were listed under another id than their answer gave. A client could so take a null version, which a later write replaces, for one that is kept.

**Cause.** An outcome is only a position. The id was derived from the bucket's configuration when the answer was sent, which may be later than the write.

**Fix.** The configuration is also noted before the write. If it is not the same one afterwards, the server reads the version by its position, and tells the id that it finds. Putting the id into the outcome would need a new level.

**Cost.** One more look at the local catalog and one copy of the key for each write, and a read for those that race. A repeat under a write id, or of a completion, that begins after the change still goes by the new configuration.

**Test.** `a_put_is_listed_under_the_id_in_its_answer_although_versioning_changes`.
