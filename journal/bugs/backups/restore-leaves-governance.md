# A compliance lock stayed in governance mode

A model that tested restores found this.

**How it showed.** The head had compliance for seven years, and old disks had governance for ten. The restore said nothing, and an admin could remove the version.

**Cause.** Locks were ordered by date first, but neither of these is the stronger.

**Fix.** The cluster's version keeps its lock, and the restore adds a copy with the head's, and says so. The bytes are then under compliance for seven years and under governance for ten, and no lock is shortened.
Two earlier fixes were undone. The later date with the stricter mode is a lock that nobody had chosen, and that nobody could shorten. A conflict made the operator give up one lock or the other.

A current value that is written once more gets its lock too.

**A lock that the cluster has lifted comes back,** even with `--keep`, and the restore names it. That is no bug: the documents promise it. Whoever may lift a lock can lift it again, whereas a version that was left unlocked may be gone for good.

**Cost.** The value is stored twice, and the lock in compliance mode is under a new version id, as that of any restored version is.

**Test.** `a_lock_in_compliance_mode_comes_back_but_never_with_the_date_of_one_in_governance_mode`, `a_current_value_that_is_written_once_more_is_locked_too`.
