# The upgrade from format 10 replayed an expiry differently

A model that tested the order of the log found it.

**How it showed.** A lifecycle rule's id had `;suffix=` before that meant anything, and one voter was behind at the upgrade. It kept an object that the others had expired, and gave later appends other positions.

**Cause.** The state machine read a suffix from the id in every format.

**Fix.** Records of format 10 are applied by rules without ids.

**Cost.** None. Voters that have parted already stay apart, until they are compared.

**Test.** `an_expiry_of_format_10_knows_no_suffix_in_a_rules_id`.
