# A deleted folder key stayed in a SeaweedFS copy with versioning

**Found by** a model that tested the fixes to the mirror. The copy was called complete, and a fill brought `e/` back.

**Cause.** That store answers the delete with 204, and keeps the directory.

**Fix.** If such a key is still listed, the mirror removes its null version.

**Cost.** One listing for each deleted folder key.

**Test.** `a_deleted_folder_key_leaves_a_bucket_with_versions_in_seaweedfs`.
