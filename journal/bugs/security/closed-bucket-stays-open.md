# `bucket close` said "private", and the bucket stayed open

**Found by** a model, as a tester.

**How it showed.** A bucket had a `public-read` from before level 12, and `cluster upgrade` came between the command's two requests. A stranger could then still read it. `bucket open --prefix` left all of it open in the same way.

**Cause.** The command changed the policy, and then the ACL. The raise in between turned the ACL into a new policy.

**Fix.** It changes the policy again after the ACL. Changing the ACL first would take one request fewer, but `bucket open` would then refuse viewers for a moment, or for good if it failed halfway.

**Cost.** One more request.

**Test.** `a_bucket_ends_no_more_open_than_was_asked_whenever_the_level_is_raised`.
