# A virtual host with a final dot wrote to another bucket, or deleted one

**How it showed.** By reading, and then in a test of the front end. A name may end with a dot, which spares the resolver its search list. At `video.s3.example.com.`, `PUT /clips/a` stored `a` in the bucket `clips`, and `DELETE /clips`
addressed that bucket, and not the object of that name in `video`.

**Cause.** With its dot the host was in no configured domain, so the request was read as `/BUCKET/KEY`.

**Fix.** The final dot is ignored.

**Cost.** None.

**Test.** `a_virtual_host_that_ends_with_a_dot_still_names_its_bucket`.
