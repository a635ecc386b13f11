# A key with `..` or a stray slash changed other keys of the copy

**Found by** a model that tested other stores. A put of `/a` replaced the copy of `a`, and in SeaweedFS a key with `..` reached another bucket.

**Cause.** Keys went into the path as they were, and those stores tidy paths.

**Fix.** Such a key is not written to another kind of store, and is named as not copied. An exception for keys that the store lists by that very name failed: with SeaweedFS it let `d//e` through.

**Cost.** A store that would keep such a key apart, as Amazon S3 does, gets none either, and keeps one that an earlier release copied even after the source deletes it. A probe of the store could lift that.

**Test.** `minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart`.
