# `backup run` reports a bad bucket name as "HTTP 400"

**Found by** a model that followed the manual. A mistyped secret gave "HTTP 403" likewise, in the mirror too.

**Cause.** Both begin with a HEAD, whose answer has no body. A proxy's page of HTML was read as S3's XML, and so lost its text too.

**Fix.** When a HEAD gets 301, 307, 400, 401 or 403, the client repeats it as a GET, and reports that answer's cause if the status is the same. A page of HTML gives its title.

**Test.** `a_refusal_by_the_other_store_is_reported_with_its_cause`.
