# Harmless requests got 403 or 501

| how it showed | cause | fix | test |
|---|---|---|---|
| A missing key got 403 in a bucket that anyone may list. S3 gives 404. | Only the right to read was asked for. | A refused read looks its key up if a listing with that prefix is public. The setting is read again afterwards, since the bucket may have been closed. | `whoever_may_list_a_missing_key_is_told_that_it_is_missing` |
| An anonymous `mc cat` got 403 in an open bucket with versions. | `mc` takes the id from a HEAD and names it in its GET, and the public and tokens could name no version. | They may read the current one by its id. | `viewers_may_name_the_current_version_and_learn_nothing_of_any_other`, `an_anonymous_mc_reads_an_open_bucket_that_has_versions` |
| An empty `x-amz-security-token` got 501, or 403 if it was not signed. | Only the header's name was looked at. | It is ignored. | `an_empty_session_token_is_as_if_absent_also_through_a_front` |
| An upload from a form got 403, "the request must be signed". | Its signature is in its body. | It got the documented 501, until [forms were built](../../decisions/forms.md). | `an_empty_form_is_told_what_it_lacks` |

**Naming the current version.** The key is looked up before the read and again after it, and any answer is replaced by 403 unless the id is current both times.
So no 304, 412 or 416 describes an old version. One lookup after the read would not do, since `null` can name an old value and then a new one.
The cost is two lookups for such a read, and a 403 if the key is overwritten meanwhile.

Hiding the id from such callers would also have satisfied `mc`. But S3 sends it, and a cache in between would pass on whichever answer it had kept.
