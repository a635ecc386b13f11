# A restore showed objects that had never been public

A model that tested restores found this.

**How it showed.** The owner had deleted a private object, and then opened the bucket. On old disks anybody read it while the restore ran, and for good if that was stopped.
So too with old versions on their way into a new cluster, and with the cluster's own objects. Revoked keys read the head's later values until the end. And a key came back unsuspended to a recovered cluster whose other keys had been confirmed.

**Cause.** Settings came first, and deletes and revocations last.

**Fix.** A restore first revokes, and leaves a bucket only the public access that both sides give. It opens it after the check, unless that would show an object which is not the head's.
A row says that the bucket is half configured, so that a resumed restore goes on. Anybody else's setting clears that. Credentials are suspended in any other generation than the head's.

At first it dropped the whole policy if each side's showed something that the other's did not. A model that tested the fix found that, and it now writes a policy for what both show.

**Cost.** A bucket with versions is not public in a new cluster until the restore's end.
A bucket that is open on both sides stays open, so [its readers may see each restored version](restore-shows-old-versions.md).

**Test.** `a_restore_revokes_first_and_opens_last_even_if_it_is_resumed`, `no_old_version_is_public_on_the_way_and_a_setting_made_meanwhile_is_a_conflict`, `a_bucket_is_not_opened_over_the_clusters_own_private_object`, `a_key_that_comes_back_to_a_recovered_cluster_waits_although_all_others_are_confirmed`, `a_prefix_that_both_sides_show_stays_public`.
