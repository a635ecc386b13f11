# A copy told a date that it did not have

A model that tested the S3 interface found it.

**How it showed.** The `LastModified` in a CopyObject's answer differed from that of the object. Copies and completions also told an expiry that ignored their tags.

**Cause.** The answer had its server's time, and the expiry was worked out without the tags.

**Fix.** The server reads the stored date. If the copy has been replaced already, or that read fails, it still gives its own time.

**Cost.** One lookup for each copy.

**Test.** `a_copy_tells_the_date_that_it_has_been_given`, `a_copy_and_a_completion_tell_the_expiry_that_their_tags_bring`.
