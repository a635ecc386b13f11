# Broken links between two sets were all blamed on one of them

**How it showed.** `may-stop` said no where a stop was safe. With three separate links broken between two sets of five, `status` would count three failures in one set, although two and one explain them as well.

**Cause.** The search for the largest group of servers that reach each other kept the first that it found.

**Fix.** A second search goes through the groups that are as large, and takes the one that leaves the weakest set the most. It has the same bound on its steps, so with very many broken links the answer may still be a needless no.

**Cost.** Up to twice the work, only while servers of several sets have broken links.

**Test.** `the_blame_for_links_between_sets_is_spread_over_them`.

**Tried against it.** By reading: whichever group wins a tie, all its servers are well and reach each other, and a stop is charged every server of a set that is not in it. So a tie can cause only a needless no.
