# A mirror with its state intact joins two owners

**Found by** a model that tested the operator's tools, three times.

**How it showed.** A bucket was taken off the list, and listed again after its name had passed on. In MinIO, which keeps no mark, the new owner's objects went into the public copy.
And `--start-over`, given because another copy lacked a key, did the same in a cluster, with no word of that bucket. So did a kill just after the list had changed.

**Cause.** The mirror forgot [a copy's reach](mirror-joins-two-owners.md) when its bucket left the list, and all reaches when it started over or had no progress.

**Fix.** It keeps the reach of a copy that is left out. Starting over drops only those of buckets that an earlier run has named as held, or all of them if the source's own history is in doubt. Only then does it pass over a copy's mark.

At first it kept the reaches whenever the cluster's id was the same. A model that tested this showed that old disks use positions again, which let a new owner in, and that a restored bucket passed for a new one, whose empty copy was deleted.

**What remains.** A name that passes on between the source's going back and the start over is not noticed.

**Cost.** An operator who ends the readers' access before the mirror has named the bucket runs `--start-over` twice.

**Test.** `a_name_that_passes_on_while_it_is_off_the_list_stays_out_of_the_former_copy` `after_old_disks_and_a_start_over_a_later_owner_stays_out_of_the_former_copy`, and `starting_over_for_another_buckets_trouble_gives_no_new_bucket_the_former_copy`.
