# A restore that met damage made old versions current

A model that tested restores found this.

**How it showed.** In three ways. After a damaged page, `--allow-missing` put an old version over the right value, and revived a deleted key. With a damaged latest version, it removed the cluster's current one, and left a yet older one.
And if the cluster's own value was lost, `--keep` buried it, failed to copy it back, and left other keys half done.

**Cause.** A version that is listed after the damage, for its new tags, was taken for its key's latest. Removals came before additions. The plan counted on a copy that could not be made.

**Fix.** A key's latest version is known only if it was written after the damaged head. Otherwise the key gets the listed versions, keeps its own value or absence, and is named.
Versions are added first and removed last, oldest first, and the current one stays if its replacement is damaged. Nothing is added over a lost value that is to be kept.

**Cost.** If a page of a key's last write's head is damaged, a new cluster has its sound versions only behind a marker. Removed versions hold their room a little longer.

**Test.** `an_old_version_that_is_listed_after_a_damaged_page_does_not_become_current`, `the_current_version_stays_if_the_one_that_replaces_it_is_damaged`, `a_lost_value_of_the_clusters_own_stops_no_other_key`, `random_restores_with_a_damaged_page_give_what_is_sure_and_take_nothing`.
