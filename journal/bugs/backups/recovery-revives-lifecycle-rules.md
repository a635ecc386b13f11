# A recovery brought back a removed lifecycle rule, which deleted objects

**Fixed.**

**How it showed.** One voter is down while a rule is removed, so that a bucket's objects are kept. The cluster is then recovered from that voter. Its first leader deleted those objects before an operator could act, and new ones as they aged.

| option | what is wrong with it |
|---|---|
| Warn of it in the runbook, as we did | No rule can be removed before there is a leader, and that begins to delete at once. |
| Take the rules away, like a public ACL | The operator cannot read what they are to confirm, and adding one rule would drop the others. |
| **Pause the rules until `key confirm`, or until they are set again** | A cluster whose operator never confirms can fill up. That loses nothing, and `status` says that the rules are paused. |

We had feared the filling more than the deleting. But [encoders are shut out](recovery-revives-keys.md) until the same command, unless they use the operator's key.
The rules that a restore brings meanwhile are paused too.

**Tests.** `a_lifecycle_rule_that_the_lost_history_removed_deletes_nothing`, and `rules_stay_paused_through_a_restore_and_a_second_recovery_until_they_are_set_again`.
