# Expiry during a restore's survey fails it, and the writers get the blame

**Found by** a model that tested the core.

**How it showed.** An object that `restore --overwrite` meant to replace expired between the survey and the first change. The conditional write failed with "somebody else has written it meanwhile".

**Cause.** Expiry paused only once the restore had begun, which is after its survey and its plan.

**Fix.** A restore's snapshots have a series of their own, and nothing expires while the cluster holds one. So the pause begins with the very state that the survey reads, and ends by itself if the restore dies.
The leader may have proposed a round just before. From level 13 the voters apply such a record without its keys, and the leader searches afresh after the restore. At level 12 that one round still takes effect, and the restore must be run again.

Pausing while an attempt is open was the other option. But a killed restore leaves its attempt open, and every later backup's snapshot would then have paused expiry.

**Tests.** `nothing_expires_between_a_restores_survey_and_its_first_change` and `a_round_that_a_restore_overtakes_deletes_nothing_until_that_has_ended`. The comparison of lanes with the serial machine has a restore too.
