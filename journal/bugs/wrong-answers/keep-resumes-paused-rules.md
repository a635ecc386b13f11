# Removing one paused rule put the others in force

**Found by** a model that followed the recovery's runbook.

**How it showed.** The lost history had removed two lifecycle rules. The operator repeated both `bucket keep` commands, and in between the second rule deleted its objects.

**Cause.** The command reads all of a bucket's rules and puts the rest back, which [ends their pause](../backups/recovery-revives-lifecycle-rules.md). `bucket expire` did the same.

**Fix.** `GET ?lifecycle` says that the rules are paused, and the client then refuses any change that would keep a rule which its caller has not stated. A pause for each rule would allow such changes, but it needs another stored form.

**Cost.** While the rules are paused, the operator must state all that are to stay. Another program that reads rules and puts them back still ends the pause, as the runbook says.

**Test.** `changing_one_paused_rule_puts_no_other_in_force`.
