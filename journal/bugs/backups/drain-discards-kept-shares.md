# A drain discarded the shares that a recovery kept

**Found by** a model that tested the operator's tools. A set that seemed empty was removed, though the lost history had moved every value there.

**Cause.** Only the packs in the index were counted.

**Fix.** The leader removes no set until the kept shares are given up, and `drain` says so.

**Cost.** After a recovery, a drained set stays until `cluster give-up`.

**Test.** `a_set_is_not_removed_until_its_kept_shares_are_given_up`.
