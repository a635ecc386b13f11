# A rewind failed on a null marker or a dead server, and changed ETags

**How it showed.** By rewinding random histories, and by killing the leader during a rewind.

- If a key had been deleted while versioning was suspended, and written after the position, the command said only `HTTP 405`, and rewound no key.
- It exited with 1 at the first unanswered write. That write had no condition, so it could still replace a later one.
- An upload in parts came back with another ETag. So each repeat of the command copied all of those again.

**Cause.** The plan asked a null version for its position with a HEAD, which a marker refuses. The writes were plain copies and deletes, which the client does not repeat.

**Fix.** A null marker counts as earlier than the position. If it is not, the log has one write more than the listing, and the key is named as missing. Each write has a condition, and gets up to eight attempts.
An upload is copied in the parts that it had.

**Cost.** One HEAD for each restored key, and two requests for each part. A late write still takes effect if the key has meanwhile returned to the very ETag, or the absence, that it was to replace.

**Test.** `a_key_that_was_deleted_while_versioning_was_suspended_holds_up_no_rewind`, `a_rewind_outlasts_an_unanswered_write_which_then_replaces_nothing` and `an_upload_in_parts_comes_back_with_its_etag_and_tags_and_is_copied_once`.
