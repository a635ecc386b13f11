# A lost version that is locked keeps servers recovering

**This is open.**

**How it shows.** Two of three servers lose their shares of a version in compliance mode. They stay `recovering`, `status` keeps its `PROBLEM`, and `status --wait-up` does not return. Other values are written and read as usual once the set is reopened.

**Cause.** A loss ends when its values are deleted, and the lock refuses that. A restore adds a new version, and leaves the lost one.

**What would fix it.** A restore could give the version new bytes in place, as it does for an append. Letting an admin delete a lost version would be a way around locks, since shares that are only hidden count as gone.

**Test.** `a_restore_mends_a_locked_version_whose_bytes_are_lost` is expected to fail.
