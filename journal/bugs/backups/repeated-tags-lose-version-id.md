# A change of tags that was repeated after `cluster upgrade` told no version id

**Found by** a model that tested write ids across an upgrade.

**How it showed.** At level 11, `PutObjectTagging` or `DeleteObjectTagging` with a write id got an `x-amz-version-id`. Its repeat at level 12 got the same position, but no id.

**Cause.** From level 12 a write's receipt has the id, and before that only the log does. The server chose between them by the cluster's present level, but a repeat gets the first copy's receipt.

**Fix.** It reads the log whenever the receipt has no id and the bucket has versions.

**Cost.** One read of the log for such a repeat. It was not measured.

**Test.** “a copy is recognised after cluster upgrade however its query is spelled” (since removed or renamed) now repeats both requests too.

**That fix had a bug,** which the last repeat of a tester's record showed. A change that was made before versioning began told no id, but its repeat afterwards told `null`. From level 12 that id is no longer taken from the log.
So a repeat across `cluster upgrade` still lacks the id if that is `null`: its receipt and its line are the same in both cases. The test is `a_copy_of_a_change_of_tags_tells_no_version_if_versioning_began_in_between`.
