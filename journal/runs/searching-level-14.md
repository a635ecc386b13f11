# Searching for bugs, before and after the first fixes of level 14

Models with fresh contexts ran real servers, and wrote their own checks. All verdicts are model-labelled. The machine was shared, with load averages of 30 to 300, so few times are given.

## Before the fixes

Three testers had an hour each with `2b1a4bf0`. They found 21 bugs that were on no list.

| part | finds | the worst | what held |
|---|---|---|---|
| A record of requests, against the promises | 5 | At a front, a copy, a completion or a form passed an earlier PUT of its credential, which then undid it. | 670,817 requests and 372 faults on 3 to 25 servers lost no acknowledged write, and read nothing stale. |
| The limits | 7 | A snapshot behind 12 Mbit/s never ended. A leader kept a slow pace for as long as it led. | Power cuts with values in free memory (43,454 requests), revocations at servers without a vote (35,550), and twice the peak with a bare majority. |
| The operator's tools | 9 | Keys that were revoked before the first backup worked after a restore. A deleted bucket's temporary key read its next owner's objects. | Moves and drains under faults with both releases (37,000 requests), 430 rewinds against a model, and 70 second restores. |

Of 958 promises, 285 held, 37 broke and 636 were not checked. The checker blamed all of 57 planted errors on the right promise, three of them only after the plant had been corrected.
Two runs that met a full disk, and one whose mount failed, are left out.

## Trying to break the fixes

Six more testers each read a group of fixes, and had up to half an hour.

| fixes | finds | caused by a fix |
|---|---|---|
| Access, forms and restores | 5 | A restore that was finished after a trim dropped every append, and exited with 0. |
| `join`, `record` and `clip` | 7 | `join` published a later segment's bytes under an earlier date. Clips lost tags of advertising breaks. |
| Catching up, clocks and snapshots | 2 | `cluster recover` holds a backlog in memory. |
| Fronts and overload | 4 | An open upload held up copies of its key. A large upload behind a slow one kept the spool full, and other tokens' segments were then lost. |
| The fixes of the first testers' finds | 2 | An upgraded mirror deleted a sound copy. A restore from a copied backup revoked newer keys. |
| The fixes of those finds in fronts, mirrors, restores and forms | 4 | The upgraded mirror put a new owner's objects into an idle bucket's open copy. |

These regressions had passed their authors' tests. Several came from a rule that waits for more, or forgets more, than the old one did: the new case was tested, and the cases that the old rule had let through were not.

A rolling upgrade from `f2a1a64e` to level 14 was recorded on 3 servers, on 5, and on two sets behind a front. Its 250,200 requests and 139 faults broke no check, and the longest time without a write was 11.5 s.
The whole record has not been checked again since the fixes. [The suspects](../bugs/suspects.md#left-open-with-level-14) have what is left.
