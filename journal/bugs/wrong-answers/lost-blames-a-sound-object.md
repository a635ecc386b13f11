# `lost` named a sound object when only its old version was gone

**How it showed.** Two of three servers lost their shares, and a key with versions was written again. `lost` still printed `gone object lock/a`, with no id, and the runbook says to delete such objects.

**Cause.** Old versions were reported as objects. They were also searched first, so an object that was overwritten between two pages would be missed.

**Fix.** They are a kind of their own, `version`, which no script that deletes lost objects will take for one. Searching them last
[was not enough](searches-miss-moving-versions.md).

**Test.** `a_search_for_lost_values_finds_those_that_become_old_versions_and_says_so`.
