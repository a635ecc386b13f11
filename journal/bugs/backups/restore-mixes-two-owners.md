# A restore let two owners of a bucket's name at each other's objects

A model that tested restores found this.

**How it showed.** The name had passed to a second customer. `--keep` gave the first one's key and token the second one's bucket, or put the first one's objects there. It also took a bucket from a key that had made it again since the head.

**Cause.** Heads knew buckets by name, and every key was narrowed to its grant in the head, whichever side was ahead.

**Fix.** A bucket's identity is a hash of the position and the time of its creation. Heads store it, and a restored bucket inherits it. For earlier heads, the log and shared values decide.
Two buckets with different identities are a conflict if the cluster's has a key or token of its own, or if the head's has and the name may have passed on. `--keep` then leaves the head's objects and credentials out.
Where two are joined, the head's credentials are suspended if the bucket holds anything else. A key is narrowed only for a bucket that becomes the head's.

A model that tested this fix found two gaps. An earlier owner's uploads passed to the next: they are now named, and that one's credentials are suspended.
And credentials were ended for good although a trimmed log only left their bucket's deletion in doubt: those are now suspended too.

**Cost.** A row for each restored bucket, and one more query for each head. `--keep` revokes a token that it leaves out, since its signature would let it in.
A bucket that a new cluster has before its first restore is taken to be made for it, since nothing tells that from another owner's.

**Test.** `the_heads_credentials_get_no_bucket_that_has_passed_on_in_the_cluster`, `an_earlier_owners_objects_stay_out_of_a_restored_bucket_but_its_own_come_in`, `a_key_keeps_the_bucket_that_it_has_made_again_since_the_head`, `random_restores_let_in_the_heads_readers_and_never_a_stranger`, `a_later_owners_credentials_wait_if_the_bucket_has_an_earlier_ones_upload`, `the_credentials_of_a_bucket_that_was_left_out_in_doubt_come_back_with_it`.
