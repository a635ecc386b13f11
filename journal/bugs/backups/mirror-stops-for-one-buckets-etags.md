# The mirror stopped if only some buckets of its copy had ETags of their own

**How it showed.** In review, and then in a test. One bucket of another kind of store kept ETags and a second did not, as with some kinds of encryption. A key of the second was overwritten between two runs.
The mirror took its own copy of the old value for [a write that it had not noted](mirror-trusts-old-state.md), and stayed stopped until it was told to start over.

**Cause.** Once any bucket had been seen to keep ETags, it expected that of the whole store.

**Fix.** It [compares the bytes](mirror-overwrites-for-unknown-etags.md). Learning for each bucket whether it keeps ETags was tried first, and was wrong both ways.

**Cost.** It reads such an object before it replaces it, until it has caught up.

**Test.** `a_mirror_resumes_although_only_one_bucket_of_its_copy_has_etags_of_its_own`.
