# After a restart of the voters, new values waited for the whole pack table

**How it showed.** In the simulator, three voters with a pack table that was slow to load took no value for over 20 s after a restart, although they had a leader.

**Cause.** More than F voters with [unchecked labels](../data-loss/old-voters-trust-their-labels.md) take no values. A voter checked its label only once it had loaded that table, which may have tens of millions of rows.

**Fix.** It checks the label as soon as it has a current state. The labels are not in that table.

**Cost.** None.

**Test.** `voters_that_restart_together_take_values_before_they_have_loaded_their_pack_tables`.
