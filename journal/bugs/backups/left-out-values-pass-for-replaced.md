# Values that no client had replaced stayed out of a restore, with exit status 0

**Found by** a model that read [the earlier fixes](restores-writes-pass-for-a-clients.md) for ways around them. In each case `prune` could then delete the last copy.

| how it showed | cause | fix | test |
|---|---|---|---|
| A restore of an earlier head with `--overwrite` was killed, and the newest restored with `--keep`. The earlier values stayed. | A value that the cluster had once had was never counted, whatever had replaced it. | It is, if a restore of an earlier head has. The head is noted in `kept/` also if the cluster has been through it, since no branch begins then. | `a_value_that_a_killed_restore_of_an_earlier_head_has_replaced_is_left_out` |
| On old disks, a client tagged a stale value, and `--keep` kept that. | The tags counted as a write that replaces the head's. | Only a put, a delete or a removal does. | `new_tags_on_a_stale_value_do_not_replace_the_heads` |
| After `--allow-missing` the backup was mended, and the log trimmed. `--keep` took the missing values for deleted. | The first restore was finished as a complete one. | Damage makes it an incomplete one. | `what_a_damaged_backup_could_not_give_does_not_pass_for_deleted_once_that_is_mended` |
| By reading: versions that would hide a lost value stayed out. | They were named, but not counted. | They are counted. | `a_lost_value_of_the_clusters_own_stops_no_other_key` |

Three tests demanded status 0 in the second and the last case, and now demand 1. The tests of random restores now take the number of values that are left out from their model.

**Cost.** After `--allow-missing`, or such a `--keep`, `prune` stops at that head until it is given `--drop-branches`.
