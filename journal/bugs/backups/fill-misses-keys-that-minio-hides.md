# A fill from MinIO leaves out the keys under another key's name

**Found by** a model that tested other stores. With `show` and `show/1` in the copy, a fill gives only the first, and exits with 0.

**Cause.** MinIO accepts both, but lists nothing below an object's name. The mirror saw that in its samples, found the keys by name, and called the copy complete.
SeaweedFS has siblings: it lists `show` as `show/` from then on, takes a delete of `a/` for one of `a`, and lists nothing under `.uploads/` or `NAME.versions/`.

**Fix.** No prefix, delimiter or starting key that we tried makes MinIO list `show/1`, so a fill cannot find it, and the mirror must not make such a copy.
It [tries](mirror-joins-keys.md) whether the store lists both. If not, it looks above and below each key before it writes, and checks afterwards that the key is listed with its size.
A key that clashes is not sent: it holds the position back, is named, and makes `--once` fail. So does one that a sample finds only by name. The first run over an earlier release's copy samples all of it.

**Cost.** In such a store, each write takes two small listings more, and a HEAD for each slash in its key.

A model that tested the operator's tools then showed the same with versioning in the copy, where the delete marker of `show` hides `show/1`. The mirror now looks for a marker above each key too, at one more HEAD for each slash, and names the versions to remove.
It sends no delete for a name that the copy lacks and has keys under, since that would leave such a marker.

A fill from a bucket that something else has written gets only what the store lists. We tried both listings of objects and that of versions, each with eight mixes of prefix, delimiter and starting key.
None showed `show/1`, or any sign of it. So the fill ends by trying whether the store hides such a key, and then fails. It spares a bucket that its state or a mark shows to be a mirror's. MinIO lists an upload only by its whole name, so the mirror leaves `.shardwright-copy-of-any` for that.

A fill whose key may not write to the store cannot try. At first it only warned. Now it adds all that is listed and fails: `a_fill_that_cannot_try_whether_the_store_hides_keys_adds_all_and_does_not_succeed`.

**What remains.** A mirror's copy is trusted even if something else has written there too.

**Test.** `a_fill_does_not_succeed_if_another_writer_may_have_hidden_keys_in_minio`, `no_key_is_left_behind_a_delete_marker_in_minio`, `no_key_is_sent_that_minio_would_hide_or_that_would_hide_others`, `no_key_is_sent_that_seaweedfs_would_hide_or_that_would_spoil_others`,
“keys that an earlier release left unlisted in minio are named” (since removed or renamed) and `a_key_that_a_store_leaves_out_of_its_listings_for_no_known_reason_is_named`.
