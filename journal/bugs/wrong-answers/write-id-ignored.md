# Copies of a write took effect twice, or got different answers

A model that tested the whole system against a record of its answers found it.

**How it showed.** With one write id:

- A repeated DeleteObjects, trim, append, change of tags or hold undid later writes. So did a second presigned URL, and a merged playlist.
- A repeat told no version id, or another's. A write that raced with a change of versioning was told an id that it did not have.
- The repeat of a stored write got 507 from a full cluster, or 400 once its retention had passed.
- Other bytes with the same MD5 passed for a copy.
- The copy of a merged playlist was told an older position and ETag, once the other encoder had moved on.

**Cause.** Each handler had to add the id itself, and the log remembered only a position. The rest of an answer was worked out afterwards, and some refusals came before the log was asked.

**Fix.** [Every write gets its id in one place,](../../decisions/settled-writes.md) and the log remembers the whole answer. A playlist with nothing to merge asks the log too.

**Cost.** A SHA-256 of each body with a proxy's id, and one more record for a playlist that lags. Most of it needs level 12.

**Test.** `a_late_copy_of_any_kind_of_write_gets_the_first_answer_and_undoes_nothing`, `presigned_copies_take_effect_once`, `a_copy_tells_the_first_version_id_although_the_version_and_its_versioning_are_gone`, `copies_get_one_answer_although_the_disks_fill_or_empty_between_them`, `other_bytes_with_the_same_md5_are_no_copy`, “a late copy of a merged playlist does not replace a newer one” (since removed or renamed).
