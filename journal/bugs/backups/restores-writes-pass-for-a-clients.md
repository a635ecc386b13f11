# A restore took another restore's work for a client's, and lost values with exit status 0

**Found by** a model, as a tester, in five forms. After all but the second, `prune` deleted the only copy.

| how it showed | cause | fix | test |
|---|---|---|---|
| `restore --keep` left an open bucket out, and said so. Once that was closed, the same command restored only its current values. | A restore that had left something out still counted as proof that the cluster had had every version. | Only a complete one does. Any version that stays out, and that the cluster is not known to have had, now counts as left out. | `the_old_versions_that_were_left_out_of_an_open_bucket_come_back_once_it_is_closed` |
| After a killed `--only`, the closing `--keep` put a delete marker on every key that had ever been deleted. `f2a1a64e` does so too. | The part's markers had another mark than the closing restore, and so counted as a client's deletes. | The markers of any unfinished restore count for nothing, as its versions already did. | `the_markers_of_a_part_that_was_killed_delete_no_key` |
| After a restore of an older head, `--keep` kept the older values. | Any write was taken to replace the head's value. | Only a client's is. A restore's write or an expiry leaves the head's value out, so the status is 1, and the head stays. | `an_older_heads_values_do_not_pass_for_a_clients_so_prune_keeps_the_newer` |
| On a disk from before the oldest head, `--keep` kept stale values. | With no known fork, every value counted as a client's later write. | It must be proved later. | `the_values_of_a_disk_from_before_the_oldest_head_do_not_pass_for_a_clients` |
| A resumed restore into a cluster with 20 empty buckets dropped the head's first 20 writes. For appends, this came with the skip in prepared clusters. | It took all positions before its skip for shared ones. | Those at which the cluster made buckets are not. | `a_resumed_restore_brings_back_what_has_the_positions_of_prepared_buckets` |

We first told markers by the version id in their lines, but a delete's line has none. The bucket's versioning tells them.

The tester also found that `prune` deleted a head from which values had been left out, unless that was the last of its branch. Only the new branch protected it. The restore now leaves an empty object in `kept/`, at which `prune` stops as at a branch's end (`prune_keeps_a_head_that_was_restored_in_part_though_it_is_not_the_last`). Such a restore needs a key that can put.

**Cost.** `--keep` exits with 1 in more cases. It could replace an older head's values by itself, but that would undo a deliberate return to that head, so it takes `--overwrite`.
