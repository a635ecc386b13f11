# A restore took one append for another, or did not know its own

A model that tested the operator's tools found the first two, and one that tested restores suspected the third.

| how it showed | cause | now |
|---|---|---|
| Appends that one head had brought were lost. A later head did not mend them, and no option finished its restore. | It knew only its own copies. It sent the others again, and their idempotency keys gave the lost positions. | It mends the position that a key gives. |
| One of the head's appends was left out. | The cluster had one of its own at that position, with the same bytes. | Equal bytes count only where a restore has placed the append, on either side. Heads now say where. In an earlier release's they always count. |
| An append that had been damaged did not come back from a mended backup. | The copy of a later one had its MD5, and passed for it. | When a key shows whose copy that is, the first is sent too. |

The second fix at first guessed from whether the cluster had ever been backed up. A model that tested it had a cluster get its own appends again that way.

**Cost.** None measured. A cluster remembers only its newest idempotency keys. By reading, and untried: once it has forgotten those of another head's copies, a restore appends them again.

**Test.** `the_clusters_own_append_is_known_in_a_head_that_has_it_by_a_restore`, `a_later_head_mends_the_appends_that_an_earlier_one_has_renumbered`, `the_clusters_own_append_does_not_pass_for_an_equal_one_at_its_position` and `an_append_that_was_damaged_comes_back_although_a_later_one_has_its_md5`.
