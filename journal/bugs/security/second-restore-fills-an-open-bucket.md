# A second restore published what the first had left out

**Found by** `random_restores_let_in_the_heads_readers_and_never_a_stranger`, with `SHARDWRIGHT_SEED=1244405233`. `ef3e5266` has the bug too.

**How it showed.** A bucket was open. In the history that was then lost, it passed to another owner, who kept it private. After the loss, some other bucket was configured.
`restore --keep` rightly left the open bucket as it was, and kept the later owner's objects out of it. The same command, run again, put them in, and anyone could read them.

**Cause.** The first run also marked the bucket as the head's, since it had no writes of its own. That was decided before its settings were found to be in doubt. The second run trusted the mark.

**Fix.** A bucket that gets none of the head's values gets no mark either. The later owner's keys for it come back suspended, since what they wrote there would be public; a tester found that. Once the operator has closed it, the next restore fills it.

**Test.** `a_later_owners_objects_stay_out_of_an_open_bucket_however_often_the_restore_is_run`.
