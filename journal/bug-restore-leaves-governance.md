# A compliance lock stayed in governance mode

A model that tested restores found this.

**How it showed.** An admin could remove the restored version.

**Cause.** Locks were ordered by date first.

**Fix.** A version gets the later date and the stricter mode. That is part of [a redesign](fenced-restores.md), which has the costs.

**Test.** `a_longer_lock_in_governance_mode_becomes_one_in_compliance_mode`.
