# The mirror puts a new owner's objects into the former owner's copy

**Found by** a model that tested the operator's tools. A bucket was deleted, and another customer got its name. Within a second anyone could read the new one's private objects at the second site, where the copy was still open. So could the former customer's key.

**Cause.** The mirror knew a bucket only by its name.

**Fix.** A HEAD of a bucket now gives the position at which it was created, and the state has a position at which each copy was begun. The feed compares them at each `create_bucket` line, at each listing, and before a run's first write.
That alone would be too late, since a worker reads a key's newest value, however old its line is. So a value that is newer than the lines which the feed has passed is checked too, between its read and its write.

The old copy is emptied. In a cluster it is then deleted and made again, which ends its public access and its keys' rights as it did in the source. Another store may give the name away, or keep rights by name, so there the bucket waits for the operator, and the others go on.

We first meant to tell buckets apart by their dates, which are in whole seconds, and then by the log alone, which a trim defeats.

An earlier release's state was at first taken to say that each copy began at its saved progress. A tester showed that this deleted the sound copy of a bucket that was created beyond it: `an_earlier_releases_state_costs_no_copy_its_settings`.
Our next try noted a copy's bucket at its first line in the log. The next tester showed that an idle bucket's first line may be its successor's creation: `a_new_bucket_gets_a_new_copy_if_the_former_one_was_idle_since_an_earlier_release`. We then noted all at the start, which missed a bucket that had passed on before it. Now each reaches to the state's last mark of the source, beyond which nothing was copied: `a_bucket_that_has_passed_on_before_the_first_run_on_an_earlier_state_gets_a_new_copy`.

A mirror that had lost its state, or had left a bucket out for a while, took each copy for its bucket's own. It now reads the copy's mark, and holds back a bucket that was created beyond that. It deletes no object then, since it cannot know whose they are. A copy that the operator gives to a bucket of another name is exempt.

**Cost.** Two listings of marks for each new copy. One HEAD for each bucket in a run, and for each value that is newer than the feed. A bucket that its own owner deletes and creates again loses its copy's settings, or waits.

**What remains.** A source of an earlier release gives no position, so only its log's lines count. `--start-over` took all copies as they were, [until a tester showed the harm](mirror-forgets-whose-copy-it-is.md).

So does a mirror that has lost both its state and the mark, which a lifecycle rule aborts, and which MinIO and SeaweedFS keep only during a run. The copy is then just like a bucket that the operator has prepared, or has filled the cluster from, and those must go on working. `without_the_state_only_its_mark_shows_that_a_copy_is_of_an_earlier_bucket` is expected to fail at that.

**Test.** Those of `tests/cluster/mirror/owners.rs`, such as `a_new_bucket_gets_a_new_copy_which_the_former_ones_readers_cannot_read`.
