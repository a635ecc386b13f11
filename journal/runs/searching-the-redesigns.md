# Searching for bugs, before and after the permits, the front's state machine and the fold

Models with fresh contexts ran real servers, and wrote their own checks. All verdicts are model-labelled. The machine was shared, with load averages of 50 to 250.

## Before

Three testers had an hour each with `61d2712a`. They found 20 bugs that were on no list.

| part | finds | the worst | what held |
|---|---|---|---|
| A record of requests, against the promises | 3 | An empty disk beside a voter with a backlog stopped every put for over 20 s. | 734,477 requests and 502 faults on 3 to 25 servers, with three rolling upgrades, lost no acknowledged write and read nothing stale. |
| Clients and strangers | 8 | Half a megabyte with a forged token stopped a server's encoders for minutes. | 34,800 requests through a front and both balancers, under kills and pauses. |
| The operator's tools | 9 | In five ways, a restore exited with 0 and left values out or deleted. After four of them, `prune` deleted the last copy. | Four runs of the mirror under faults, and an upgrade with a move and a drain. |

Of 958 promises, 286 held, 3 broke, 6 were unclear and 663 were not checked. The tester was not allowed to lower its servers' limit on open files, so that fault was left out.

## Trying to break the changes

| change | finds | caused by it | outcome |
|---|---|---|---|
| The front's state machine | 4 | 3. A stall of 5 s deadlocked a ladder's playlists for good. | Fixed, and a second tester failed to break those fixes. |
| The encoders' port, the servers' line, and the bookmark's copy | 0 | | The limits on heads and handshakes were only read. |
| The fixes of restores | 5 | | Fixed. The model that broke them also mended them, and no other has tried that. |
| The fold | 5 | 4. `join` published an earlier run's bytes. | Fixed, but for the rows in [the suspects](../bugs/suspects.md#left-open-with-level-14). Not tried again. |
| The permits | 6 | 5. An encoder's small segments were lost beside batches of deletes. | Four fixed, and one in part. Not tried again. |
| A spool in files | 4 | 4. It undid acknowledged writes. | [Taken out again.](../bugs/data-loss/killed-front-loses-its-spool.md) |
| Rounds, packs, borrowed time and backlogs | 1 | 1. A small put can wait longer beside a slow batch. | Open. A record of 242,358 requests and 287 faults was clean. |

## Tests that became weaker

Those testers read the altered tests, and found these. The rest were as strict.

| test | what it no longer shows |
|---|---|
| `servers_that_missed_a_write_do_not_copy_a_change_to_its_dead_bytes` | That among three servers the original pack wins. It accepts one rival with the same live values, without checking that there was a tie. |
| `a_crowd_is_served_again_soon_after_all_disks_have_stalled` | It is new, and was eased after 2 of 12 seeds failed. It demands an eighth of the disks' rate, so not that throughput returns. |
| The scenarios of reads' rounds | That a read does not wait for the rounds of writes, which are still spaced on a paced link. |
| The lone server with a slow clock | That it answers 503 if it has no source of time, since it now borrows the voters'. |
| The scenarios of large records | That one of the usual ten seeds fetches a tail; six chosen ones were added. The former expected failure does not check that its record is stored. |
| The random restores | How many values an interrupted `--keep` leaves out. The last run's count is exact. |
| The crowd at a front's port | That a crowd keeps encoders out of a shared port. It now shows the second port. |

## Seeds that failed on the way

Any change to the servers gives each seed another course.

- With `trust_disks`, seed 119 of `1a3b30c5` ended with a voter that waits for room for a snapshot. That looks like [the known issue](../bugs/wrong-answers/no-room-for-a-second-index.md), but the run did not recognise its cause. It was not traced.
- `a_source_releases_its_tables_when_the_receiver_dies`, 5:3, copied 1.47 times the index, where 1.4 is allowed. After its restart the voter had received 224,328 bytes for a checkpoint of 220,881, so nothing was wasted. We first blamed the index's growth, wrongly. The voter had kept no table, and the test took the first that it was sent again for a kept one, and so counted it twice. The limit is unchanged.
- `trusting_a_cached_value_is_caught` found its flaw in none of 500 seeds. Half of all cached values now get a flipped bit, where at most an eighth did.
- By their author's runs, `a_large_tail_that_several_followers_hold…` fails in 1 of 200 seeds, and `a_source_whose_disk_is_slow_again…` failed in 1 of 36 on an interim build. Neither was traced.
