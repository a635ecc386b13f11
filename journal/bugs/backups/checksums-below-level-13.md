# A restore below level 13 stops halfway at a newer checksum

**Found by** a model that tested the operator's tools. A head had an object with a SHA512 checksum. In a cluster at level 12 the restore wrote all else, ended unfinished, and advised mending the backup, which was sound.

**Cause.** [The check of the level](rules-on-the-last-release.md) looked only at the buckets' settings.

**Fix.** It looks at the values' checksums too, before anything is changed.

**Cost.** Below level 13, one more pass over the sorted index.

**Test.** `a_head_with_a_newer_checksum_is_refused_below_level_13_before_anything_is_changed`.
