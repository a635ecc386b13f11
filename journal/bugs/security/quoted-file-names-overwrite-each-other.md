# Files with a quote in their names overwrote each other

**Found by** a model, as a tester.

**How it showed.** Go's `mime/multipart` writes a quote as `\"`. Two such files were both stored as `uploads/`, with 204. So was one that was named only by `filename*`.

**Cause.** The name ended at its first quote, and was then cut after its last backslash, which left nothing.

**Fix.** A backslash escapes a quote or a backslash, and a bare quote closes a value only at the end of a parameter. `filename*` and folded lines are read. If a name was sent that is empty or cannot be read, a form that uses `${filename}` gets 400. With no name at all the variable is empty, as in S3.

A browser's `%22` stays as it is, since that of any other client may be meant.

**Cost.** None.

**Tests.** `a_file_is_stored_under_the_name_that_was_meant_or_is_refused` and `a_file_has_the_name_that_was_meant_or_none`.
