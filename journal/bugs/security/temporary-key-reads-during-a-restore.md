# A temporary key reaches what a restore is putting into its bucket from another

**Found by** a model, while it checked [an earlier fix](temporary-key-reaches-the-next-owner.md). It is open.

**How it shows.** The cluster has a bucket with the name of one of the head's, which is another bucket. A restore fills it with the head's objects. Until that restore ends, a temporary key for the cluster's bucket can read them.

**Cause.** Such a key ends when its bucket is adopted, and a restore adopts only at its conclusion. By reading, it does not adopt every bucket that it merges, and below level 14 adopting ends no key.

**A fix, not yet tried.** Before its first write to a bucket that is not the head's own, a restore should end that bucket's temporary keys, with a change of its own that adds one to `created_ms`. That must leave the bucket's identity for later restores as it is, which is a digest of `created_ms`. Adopting early would not do, since a later restore would then trust an unfinished one.

**Test.** `none_reads_what_a_restore_is_putting_into_its_bucket_from_another`, an expected failure.
