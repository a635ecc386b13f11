# `bucket keep` said that nothing expires, and left rules that delete

**Who found it.** A model that tested a user's daily work.

**How it showed.** After a mistaken delete, `bucket keep B clips/` printed `nothing in B expires`. The prefix's rule for old versions then removed the only copy. A rule with a tag did the same.

**Cause.** The client saw only rules that expire current objects whatever their tags, and the commands took those for all.

**Fix.** `Lifecycle::deletions` has every way in which a rule deletes a value. `keep` removes and checks by that, and both commands print it.

**Cost.** None.

**Test.** `keep_removes_every_rule_of_its_prefix_and_tells_of_all_others`.
