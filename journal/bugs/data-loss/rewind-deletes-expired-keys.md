# A rewind deleted keys whose old versions had just expired

**Who found it.** A model that tested a user's daily work.

**How it showed.** Twenty films had a value at the position. Their old versions expired while the rewind listed the bucket. It deleted all twenty, named none as missing, and exited with 0.

**Cause.** The plan read the log before the listing, so a removal between the two was in neither. A key with no earlier version was then taken for a new one. After a trim, `--allow-missing` made the same guess.

**Fix.** The log is read again after the listing. Where the log has been trimmed, a key with no earlier version is named as missing, and stays.

**Cost.** After a trim, a rewind no longer deletes the keys that really are new. It names them.

**Test.** `a_key_whose_version_goes_while_the_plan_is_made_or_before_a_trim_is_not_deleted`.
