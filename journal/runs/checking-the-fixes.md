# Checking a record of requests against the promises, with level 12

A model that had not written the fixes recorded clients' requests on real servers under faults, and checked the record against [the promises](../../tests/blackbox/PROMISES.md). The build was `61f693ba`, on four shared cores. *Held* means that a run could have shown a promise broken.

| run | requests | faults | result |
|---|---|---|---|
| 25 servers, with power cuts to 12 at a time | 36,731 | 3 | clean |
| 5 servers, a rolling upgrade from `6bfd556f`, then `cluster upgrade` | 143,051 | 40 | wrong answers to repeats; each printed example is from before level 12 |
| 2 sets of 3, back and forth between releases, then level 12 | 71,180 | 77 | the like, and the wait below |
| 3 servers, long headers, with backups | 126,997 | 35 | a head had the wrong tags |
| 2 sets of 3, moving the voters, with wrong clocks | 92,533 | 43 | clean |
| 5 servers, through a front, HAProxy and nginx | 94,264 | 34 | clean |
| 3 servers of mixed releases, through proxies | | | stalled by that wait, and not judged |

| broken | by |
|---|---|
| D3, B10 | [a restore's rows](../bugs/backups/restore-rows-spoil-snapshots.md) |
| M8, M9, WI1, B2 | a write id that was repeated across `cluster upgrade`; a merged playlist's copy |
| A3, A4 | [a tie between voters](../bugs/availability/voters-are-never-compared.md); and with F voters down, another's first start with the new release [waits as after a boot](../decisions/bookmarks.md), which still holds |
| M4, B2 | a balancer's `SlowDown` while another attempt was open |
| U1 | that head's tags |

**Held,** apart from those cases: B1-4, B6-9, D1-4, D6-9, C1-6, C8-12, O1-5, O7-11, M1-3, M5-9 and P12. The comparison of voters raised no false alarm, also after upgrades from `16c6663`, `da1dde4c` and `6bfd556f` with a lagging voter.

**Not checked:** B5 and K1-4, for too little data; A7 and A10, on shared cores; D14, which needs snapshots of memory. No other promise was tried.

## A verdict for every promise

Six more models, none of which had written the code, then divided all 736 promises among them. They judged 661 held, 38 broken, and 37 unchecked. [The latest verdict on each](verdicts-of-level-12.tsv) is model-labelled, and names its build and its reason.
Most come from short probes, and many that held were tried only for their main case. The core's come from nine recorded runs with 414,195 requests, one of them on 25 servers with 12 down. Those showed one wrong answer: a merged playlist's copy told another outcome.

The verdicts were given before the fixes that they led to. Of the broken ones, BC5 and SC11 are now as in S3, and FR22 is [GStreamer's doing](../bugs/data-loss/soup-sink-drops-its-end.md). The others are fixed, or among the README's known issues.

Three more models judged about 160 of the promises again on `a4a20862`, one of them by a record that included 25 servers with 12 down. That made it 689 held, 23 broken and 24 unchecked, again before the fixes of their 18 finds.
The record flipped no bits in memory, so its "held" does not clear the known issues about those. Its checker was loosened in four places: for the expiry of lone markers, a 507 for one key of a bulk delete, a merged playlist that equals another encoder's, and a marker's ETag at level 11.

Three further models judged 38 promises on `1e0637e4`, which made it 695 held, 17 broken and 24 unchecked, before the fixes of their 14 finds. One made seven records with 139,000 requests, among them 25 servers with 12 down, and all were clean.
Its checker allowed lone markers to expire, a 507 for one key of a bulk delete, and four known bugs before `cluster upgrade`. Two models then tested those fixes. Seven of their nine finds came from the fixes themselves.

The checker's power cuts had left [the bookmarks](../decisions/bookmarks.md) in memory. Without those, 50 of its 54 drills passed on `aa6ef53e`. In the other four only a bare majority has its disks after the cut, and that waits by default. They then set `trust_disks_after_boot`, and passed, and a new one tested the default. Later [all got the default](../decisions/bookmarks.md#tests).
