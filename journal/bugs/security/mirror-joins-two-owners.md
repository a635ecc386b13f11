# The mirror puts a new owner's objects into the former owner's copy

**Found by** a model that tested the operator's tools. A bucket was deleted, and another customer got its name. Within a second anyone could read the new one's private objects at the second site, where the copy was still open. So could the former customer's key.

**Cause.** The mirror knew a bucket only by its name.

**Fix.** A HEAD of a bucket now gives the position at which it was created, and the state has a position at which each copy was begun. The feed compares them at each `create_bucket` line, at each listing, and before a run's first write.
That alone would be too late, since a worker reads a key's newest value, however old its line is. So a value that is newer than the lines which the feed has passed is checked too, between its read and its write.

The old copy is emptied. In a cluster it is then deleted and made again, which ends its public access and its keys' rights as it did in the source. Another store may give the name away, or keep rights by name, so there the bucket waits for the operator, and the others go on.

We first meant to tell buckets apart by their dates, which are in whole seconds, and then by the log alone, which a trim defeats.

An earlier release's state was at first taken to say that each copy began at its saved progress. A tester showed that this deleted the sound copy of a bucket that was created beyond it: `an_earlier_releases_state_costs_no_copy_its_settings`.
Our next try noted a copy's bucket at its first line in the log. The next tester showed that an idle bucket's first line may be its successor's creation: `a_new_bucket_gets_a_new_copy_if_the_former_one_was_idle_since_an_earlier_release`. All are now noted at the start.

**Cost.** One HEAD for each bucket in a run, and for each value that is newer than the feed. A bucket that its own owner deletes and creates again loses its copy's settings, or waits.

**What remains.** A source of an earlier release gives no position, so only its log's lines count. A mirror that has lost its state, starts over, or first runs on the state of an earlier release, takes the copies as they are.

**Test.** Those of `tests/cluster/mirror/owners.rs`, such as `a_new_bucket_gets_a_new_copy_which_the_former_ones_readers_cannot_read`.
