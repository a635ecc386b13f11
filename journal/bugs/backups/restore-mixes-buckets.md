# A restore mixed two buckets of one name

A model that tested the fixes to restores found this.

**How it showed.** A private bucket got the public policy of its successor in the lost history. The head's private objects went into the cluster's public bucket. A later plain bucket got Object Lock for good.

**Cause.** Heads know buckets only by name.

**Fix.** Two buckets are the same only if the cluster has not created its own since the fork, and the head's has a value from before it. Otherwise, settings are a conflict if the cluster has written there, and nothing is put into one that shows more to the public.
A bucket that keeps its settings gets versioning or Object Lock only for a version or a lock that is restored.

**Cost.** Some conflicts that need not be, if the head has replaced every object of a bucket.

**Test.** `an_earlier_bucket_of_the_same_name_is_not_opened`, `private_objects_are_not_put_into_another_bucket_that_is_public`, `a_later_bucket_of_the_same_name_gets_no_versioning`.
