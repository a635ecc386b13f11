# The test of a long tail depended on the number of cores

**Found by** a model that stressed `a_new_leader_inherits_a_long_uncommitted_tail` on two cores. It failed three runs of three.

| how it showed | cause | now |
|---|---|---|
| Twice, under 1,600 of 5,000 writes were ever logged. | The starved leader found itself slow, and handed over. No election can end while the test stalls a majority's logs. | The internal setting `slow_leader_stays` keeps it. |
| In a run without stress, the leader resigned just before it was killed. | The test stalls the leader's log too, and so had only ten seconds to grow the tail and read it from twelve disks. | The same setting. |
| The outage took 5.4 s, against a limit of 2. | Probably that thirteen servers shared two cores to apply 15,569 entries. Quicker machines have had under 700. | **Unchanged, so the test still fails on two cores.** It passed on four, before this change. |

**What failed.** Playing a round again if its leader gave way. Under that stress, five rounds of six did.
We also left out of the outage the longest time that one thread of a survivor had waited for a core. That loosens the limit, and still left 2.6 s of 6.3, so it was dropped.

**Cost.** One setting, which is off by default. The test sets it on all servers, so it would no longer notice a successor that hands over within those 2 s.

**On three busy cores** it failed four runs of five, with and without [the overlapped syncs](../data-loss/slow-disks-elect-nobody.md#overlapping-the-syncs). The outage followed the number of entries, which a starved leader batches less.
Without that change, 3,200 entries passed and 4,080 took 2.9 s. With it, 3,440 took 2.3 s, 5,728 took 2.8 s and 7,457 took 4.0 s. A tail of 100 writes took 0.26 to 0.45 s either way.
