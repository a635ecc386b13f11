# The last stage of a restore gives one customer's objects to another

**Found by** a model that tested the operator's tools. `f2a1a64e` did not have it.

**How it showed.** A new cluster got one bucket, and served. A customer took the name of a bucket that had not come yet. `restore --keep` poured the head's objects into it, and exited with 0.

**Cause.** The [fix for staged restores](../../decisions/staged-restores.md) took every bucket that no stage had filled to be made for the restore, however late it was made.

**Fix.** Only a bucket from before the cluster's first restored write is. A later one with a key or token of its own is a conflict, as in any other cluster.

**Cost.** An operator who makes a bucket and its keys between the stages must restore it with `--only` and `--overwrite`.

**Test.** `a_customer_who_takes_a_name_between_the_stages_gets_none_of_the_heads_objects`.
