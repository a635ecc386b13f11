# A compliance lock stayed in governance mode

A model that tested restores found this.

**How it showed.** The head had compliance for seven years, and old disks had governance for ten. The restore said nothing, and an admin could remove the version.

**Cause.** Locks were ordered by date first, but neither of these is the stronger.

**Fix.** That is a conflict: `--overwrite` takes the head's lock, and `--keep` names the version.
The first fix gave the later date and the stricter mode. It was undone, since nobody had chosen ten years of compliance, and nobody could shorten them.

A current value that is written once more now gets its lock too. A lock that the cluster has lifted still comes back, as is promised, but the restore names it.

**Cost.** The operator must choose.

**Test.** `a_lock_in_compliance_mode_comes_back_but_never_with_the_date_of_one_in_governance_mode`, `a_current_value_that_is_written_once_more_is_locked_too`.
