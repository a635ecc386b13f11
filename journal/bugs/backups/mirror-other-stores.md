# The mirror did not know which stores it joined

**How it showed.** It emptied the backup for a new cluster at its source's addresses. Pointed at another name of its source, it undid acknowledged writes there. And it called a rebuilt, empty destination complete. Each time it exited with 0.

**Cause.** It knew a store by its addresses, and the source also by one line of its log, which may have been trimmed.

**Fix.** Every answer names its cluster. The mirror keeps both names in `progress.json`, checks them in every answer, and [stops](../../../docs/mirror.md#when-the-mirror-stops) if either changes, or if a bucket would be copied onto itself. It also samples the copy for keys that it has copied, which is all that it can do with a store that has no name.

**Cost.** 45 bytes in every answer, and a page of each store's listing every five seconds. `progress.json` has version 2. One of version 1 is taken up if the source's log still has its last line; otherwise the mirror stops. A lifecycle rule that expires the copy's objects before the source's now stops the mirror.

**Test.** `a_new_source_at_the_old_address_stops_the_mirror_although_its_log_is_trimmed`, `a_bucket_is_not_copied_onto_itself_by_another_address_but_may_be_to_another_bucket`, `a_new_destination_at_the_old_address_is_not_called_complete`, `a_store_without_an_id_that_has_lost_the_copy_stops_a_running_mirror_and_the_next` and `progress_that_names_no_cluster_is_taken_up_where_it_stopped`.
