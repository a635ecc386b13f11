# A write that raced with a change of versioning told the wrong id

**How it showed.** Ten clients wrote while versioning was enabled and suspended 100 times. Of 1,363 writes, 101 were listed under another id than their answer gave. A client could so take a null version, which a later write replaces, for one that is kept.

**Cause.** An outcome is only a position. The id was derived from the bucket's configuration when the answer was sent, which may be later than the write.

**Fix.** The configuration is also noted before the write. If it is not the same one afterwards, the server reads the version by its position, and tells the id that it finds. Putting the id into the outcome would need a new level.

**Cost.** One more look at the local catalog and one copy of the key for each write, and a read for those that race.

**Repeats.** A repeat under a write id, or of a completion, that began after the change still went by the new configuration. So in a bucket with versions, the server also notes its own position before the write. An outcome that is no later is a repeat, and is looked up too.
If that version is gone, nothing knows its id. The answer then never says `null`, which may be another write's by now.

**Tags.** A change of tags that named no version told no id. It now reads its own line of the log. A HEAD before or after it could have met another version.

**Tests.** `version_ids`.
