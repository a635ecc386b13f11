# Merging could rewrite the same values for ever

**Found by** a model that ran the simulator: seed 5009584, with `--servers 3 --defer-frees --spoil-tables`.

**How it showed.** The cluster [never settled](../../decisions/simulator.md#after-the-canvass). Nothing was lost.

**Cause.** A merge moved only the values that a wrong table of contents listed. That left their pack sparse, so compaction moved the rest into a small pack, which was merged again.

**Fix.** Merging leaves a pack alone unless it has found all of its values. Moving some of them could not have ended that pack anyway.

**Cost.** A small pack with a wrong table stays as it is until it is sparse, as one with an unreadable table did already.

**Test.** `merging_ends_although_every_table_is_wrong` plays that seed. But other changes had already given it another course, so it passes without the fix too.
`merging_leaves_alone_the_packs_whose_tables_omit_a_value` fails without it, on each of its ten seeds. It shows the first partial merge; we found no script for the endless repetition.
