# A temporary key reached what a restore is putting into its bucket from another

**Found by** a model, while it checked [an earlier fix](temporary-key-reaches-the-next-owner.md).

**How it showed.** The cluster has a bucket with the name of one of the head's, which is another bucket. A restore fills it with the head's objects. Until that restore ends, a temporary key for the cluster's bucket can read them.

**Cause.** Such a key ends when its bucket is adopted, and a restore adopts only at its conclusion. By reading, it does not adopt every bucket that it merges, and below level 14 adopting ends no key.

**Fix.** Before its first write to a bucket that is not known to be the head's, a restore ends that bucket's temporary keys, with a change of its own that adds one to `created_ms`. Adopting early would not do, since a later restore would then trust an unfinished one.

**Cost.** It needs level 14. The bucket's identity is a digest of `created_ms`, so the cluster's own earlier heads take it for another bucket afterwards, which can only add conflicts.

**Test.** `none_reads_what_a_restore_is_putting_into_its_bucket_from_another`, which was an expected failure before.
