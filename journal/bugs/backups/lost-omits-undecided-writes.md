# `lost` left out undecided writes

**Found by** a model that followed the runbooks. An append that waited behind another was not listed, and a completion was listed as a part.

**Cause.** Only replays with unreadable bytes of their own were listed.

**Fix.** Every replay is listed, as `unreachable`, under the name that its client knows.

**Cost.** `lost` also lists writes that will be replayed once their turn comes.

**Test.** `every_undecided_write_is_listed_among_the_lost_whatever_packs_it_needs`.
