# A recovery's key was listed as restored

**Who found it.** A model that tested the latest fixes against each other.

**How it showed.** `key list` said that `cluster` had issued it, and `recover` had restored it.

**Cause.** Restorers are stored after the issuer with spaces between, and the issuer `cluster recover` has one.

**Fix.** That name is read as one issuer, which also mends the keys of earlier recoveries.

**Cost.** None.

**Test.** `only_the_key_in_the_cluster_file_stays_in_force_unless_a_new_one_is_asked_for`, `a_recovery_stays_one_issuer_through_a_restore`.
