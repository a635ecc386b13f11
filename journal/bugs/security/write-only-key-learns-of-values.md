# A key that could only put tested guesses at a value, and measured it

**Found by** a model, as a tester.

**How it showed.** A temporary key with only `PutObject` repeated another user's completion with the MD5 of each of ten guesses, and got 200 for the right one. In a bucket with a quota, the longest put for which it got `100 Continue` gave the object's size.

**Cause.** Uploads' ids counted from 1, whereas S3's are secrets. And the early check of a quota allowed for the value that would be replaced.

**Fix.** From level 14 an id ends in 64 random bits, which are kept with the upload. Every request about the upload needs them. A completion is remembered under a tag that depends on them, so a repeat needs them too. Uploads from before keep their ids.

An HMAC of the number would need no storage, but no secret of a cluster lasts: the founding key and the tokens' keys are replaced, and uploads must outlive that.

A sender who may not read the key, or who holds only a presigned URL, is refused early only for a body that is larger than the whole quota.

**What remains.** Below level 14 ids still count from 1, since older servers must understand them. And a quota is exact, so one who sends whole bodies learns whether they fit; a put that fits replaces the value.

**Cost.** One more lookup for an abort, and for the beginning of an upload that has a write's id. Those other senders may send a body that the log then refuses.

**Tests.** `an_upload_can_be_touched_or_its_completion_repeated_only_by_one_who_was_told_its_id`, `only_a_repeat_with_the_uploads_secret_learns_whether_its_tag_is_right` and `the_invitation_to_send_a_body_does_not_measure_the_value_that_it_would_replace`.
