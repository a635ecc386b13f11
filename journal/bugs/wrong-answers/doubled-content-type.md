# Two lines of `Content-Type` were both served

**Found by** a model that tested the operator's tools.

**How it showed.** An object was put with two equal lines. Its mirror's copy had the type `video/mp2t,video/mp2t`.

**Cause.** Every line was stored and served, and a reader joins them.

**Fix.** Of a header that is no list, only the last line is served. That mends stored objects too, and refuses no request that used to work.

**Test.** `a_header_that_is_no_list_is_served_with_its_last_value_alone`.
