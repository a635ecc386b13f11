# A key with `..` or a stray slash changed other keys of the copy

**Found by** a model that tested other stores. A put of `/a` replaced the copy of `a`, and in SeaweedFS a key with `..` reached another bucket.

**Cause.** Keys went into the path as they were, and those stores tidy paths.

**Fix.** Before the first key of each doubtful form, the mirror puts an empty object of that form under `.shardwright-probe/`, and sees whether the store lists it by that very name.
If not, no such key is written or deleted there, and each is named as not copied. A fill checks that such a name gives the object that was listed.

**What failed.** Trusting a key that the store lists when asked for that prefix let `d//e` through to SeaweedFS. Refusing such keys for every other store kept them from those that hold them faithfully.
Another model then found three forms that had been missed: in SeaweedFS a delete of `film/` deletes `film`, and bytes under `film/` replace `film/film`; in MinIO `a__XLDIR__` replaces `a/`.

**Cost.** A few requests for each form in each run. A versioned copy keeps the empty versions.

**Test.** `minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart`, `seaweedfs_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart` and `another_kind_of_store_that_keeps_odd_names_apart_gets_them_and_their_deletes`.
