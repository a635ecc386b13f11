# A lifecycle rule could make the leader propose for ever

**How it showed.** With rules that abort uploads under the prefix of a key and a zero byte, an idle cluster applied 45 records a second without end.

**Cause.** An upload's row is its key, a zero byte and its id, so the search found the upload under that prefix. The state machine rightly left it alone, and it was found again.

**Fix.** The search checks the key itself against the prefix.

**Cost.** None.

**Test.** `a_rule_whose_prefix_ends_in_a_zero_byte_does_not_propose_for_ever`.
