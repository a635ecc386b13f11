# A copy onto itself undid a change of tags

A model that tested the whole system against a record of its answers found it.

**How it showed.** A tag was changed during the copy, and was back afterwards. A lifecycle rule then deleted the object.

**Cause.** The copy's guard named a position, which a change of tags leaves.

**Fix.** The guard has the tags too. Before level 12 they are compared just before the write, which leaves a short window.

**Cost.** Such a copy gets 503.

**Test.** `a_copy_onto_itself_keeps_the_tags_that_were_put_while_it_ran`.
