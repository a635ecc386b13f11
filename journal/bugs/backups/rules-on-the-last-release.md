# A restore onto the last release blamed the writers for rules that it could not keep

**How it showed.** A model that tested backups restored a head with notification rules into servers of `ef3e5266`. The values came back. The restore then failed, however often it was run, and said that the bucket had changed meanwhile.

**Cause.** Those servers ignore the field that they do not know. The final check found the difference, and knew only one cause of such.

**Fix.** A restore whose head has rules asks for the cluster's level first. Below 13 it names the bucket and the remedy, and changes nothing. Leaving the rules out with a warning was rejected: a restore that succeeds has the whole head.

**Cost.** One request. Such a head cannot mend a cluster at level 12 with `--keep` either, until that is upgraded. The program of `ef3e5266` still drops the rules silently.

**Test.** `a_backup_with_rules_is_refused_by_name_before_it_changes_the_last_release`.
