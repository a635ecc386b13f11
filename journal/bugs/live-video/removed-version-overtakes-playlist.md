# Removing an old version of a playlist caused a false 409

A model that tested write ids found it.

**How it showed.** Behind a balancer, a playlist's put or the removal of an old version got 409 if the other had been sent later and stored first.

**Cause.** The removal counted as a write in the playlist's series.

**Fix.** A request that names a version is in no series.

**Cost.** None.

**Test.** `removing_an_old_version_of_a_playlist_and_putting_a_new_one_do_not_overtake_each_other`.
