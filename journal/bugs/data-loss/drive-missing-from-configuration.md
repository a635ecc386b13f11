# Values were called `gone` because a deployed configuration lacked their drive

**How it showed.** Drives were added on each machine but not in `prod/`, whose configurations were then deployed again. After a restart `status` showed no drive, and `lost` called all 24 objects `gone`. The runbook's next step deletes those.

**Cause.** Only the configuration said that a server had a drive.

**Fix.** The data directory records each drive that has been used, until it is retired or `drive remove` is run. One that the configuration lacks is `failed`, with the advice to add it again, so its values are `unreachable`.
The server does not use such a drive by itself: a copy of a data directory would then write to the original's drives.

**Cost.** One small file for each drive. A drive that is taken off the list by hand stays in `status` until `drive remove` is run. Its values cannot be read until it is added again or they have been repaired.

**Test.** `a_drive_that_a_deployed_configuration_lacks_counts_as_absent_until_it_is_removed`.
