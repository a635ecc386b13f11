# The search of the kept shares ended without an absent server

**Found by** a model that tested the operator's tools. After a recovery on F+1 hosts the leader logged `kept_searched`, and `give-up` freed the only copies of 30 values, which the absent server had.

**Cause.** A listing counted as complete after K answers. That holds only while no disk is lost, and this code runs only after disks are.

**Fix.** While a value is missing, every server of every set must answer with all its disks. Until then `lost` calls nothing `gone`.

**Cost.** `give-up` waits until a dead machine is replaced, or the missing values are deleted.

**Test.** `the_search_waits_for_the_one_server_that_has_the_moved_values`.
