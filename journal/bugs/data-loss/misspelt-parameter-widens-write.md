# A misspelt parameter made an abort a delete, and a part an overwrite

**How it showed.** On a real server, `DELETE /video/a?uploadid=1` and `?VersionId=3` deleted the object. `PUT /video/a?partnumber=1&uploadid=1` replaced it, and so did a PUT with `If-None-Match=*` in its query.

**Cause.** An unknown parameter with a value is ignored, for the sake of CDNs' tokens.

**Fix.** A write gets 501 if a parameter differs from a subresource or a condition only in case and punctuation. So does a DELETE with a listing's parameter, such as `DELETE /video?prefix=live/`.

**Cost.** A client cannot label its writes with a parameter of its own that is called `upload_id` or the like.

**Test.** `a_write_whose_parameter_is_misspelt_changes_nothing`.
