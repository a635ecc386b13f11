# The end of a drain failed the uploads that had begun in its set

**How it showed.** With no fault, a set that held little was drained while slow uploads were under way. All that had sent their first packs there got 503, `this server was cut off`. An encoder would have lost those segments.

**Cause.** A value's packs stay in one set, and the index knows of them only when the value is complete. The set looked empty, and was removed after 2 s.

**Fix.** The leader also looks at the set's sessions. It waits while a guest has one, or a batch stays open.

**Cost.** A drain ends later. At first it waited for a minute at most, so that no client could keep a set for ever. That [failed longer uploads](drain-fails-long-uploads.md).

**Test.** `a_drain_waits_for_an_upload_that_has_begun_in_its_set`.
