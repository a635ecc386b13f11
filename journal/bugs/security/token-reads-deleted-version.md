# A token could read or destroy a deleted version

**How it showed.** A viewer's token got 404 for a deleted segment, but 200 with `?versionId=` and its position, which is easy to guess. By the same rule an encoder's token could remove versions for good.

**Cause.** Only unsigned requests were kept from naming versions.

**Fix.** In a bucket with versions, a token gets 403 if it names one, in its query or as a copy's source. Keys are as before. It may now [read the current version](../wrong-answers/viewers-refused-too-much.md) by its id.

**Test.** `a_token_neither_reads_nor_removes_a_deleted_version`.
