# One fold over the log's lines, for `join` and `record`

## The problem

Both heard each line, kept only that a playlist had changed, and then asked for each file with a HEAD. From its position they guessed which run it was of, each by rules of its own. `join` doubted only the newest segment, and so [published an earlier run's](../bugs/live-video/join-publishes-an-earlier-run.md). `record` doubted all that was older than its run, and so refused advertisements that `join` took.

## The design

`follower/src/fold` has two pure halves. One says what a version is to the last: more of the same run, a stale copy, a restart, or what follows a delete or versions that were missed. The other says which put a listed name means: the latest since that name was last listed. Both programs copy or record that put's ETag.

A *ledger* keeps the latest lines of a directory, up to 48 MiB. For what is older the fold states a need, and the ledger sends a HEAD or reads the log. So a start, a gap and a flood of lines from another channel all take one path, and cost only time.

| option | |
|---|---|
| Keep each put until a playlist claims it. | Several playlists list one file, and none lists a thumbnail. |
| Bind each segment when it is listed. | A start would send a HEAD for each listed segment, and a standby input's are seldom needed. |
| **Remember when each segment was listed, and bind it when it is asked for.** | Chosen. |
| Fold manifests too. | A timeline of a few bytes can name 200,000 files. DASH takes its puts from the ledger, and shares the rule for a late one, but keeps its own for an old one. |

## Wrong guesses

Seeded histories found the first three within seconds.

- **That a put after the last run's last version is the next run's.** A run can die with a segment that it has not listed. So past the numbers that it had reached, a put must be newer than the next run's first.
- **That a put after a version is that version's, come late, if the key has no other.** At a start the earlier put is just not known, so the log is read first. And a segment that the next has passed may never come, so it waits for a newer version.
- **That a shorter version is a restart.** It may be an old one that was delayed. It is a restart only if its dates or its files are new.
- **That a run ends with its last version.** A front delivers a backlog's segments before its playlists, so the next run's come before that. A run ends with its last *file*.
- **That a name which is listed again needs a new put.** An advertisement does not. It has a discontinuity before it, which a failed upload lacks.
- **That an undated restart always shows.** If nothing is known of the earlier puts, a new one may be late or another run's. Taking it for a restart lost sound segments, so `join` keeps the fingerprint of its last piece, which it needs across its own restarts anyway.

A model, as a tester, then found four regressions in minutes.

- **That a file which was stored twice, like the one before it, is the next run's.** An uploader that copies a folder sends each segment half-written first, and `join` stood still. That rule is gone.
- **That only an advertisement is listed again.** So is an empty file of subtitles. A name now needs a new put only if its neighbour's has come round too, and never if one version has listed it twice.
- **That a run's last file comes before its last version.** If it was late, it passed for the next run's.
- **That a run's last file is its name's latest put.** Behind a front, the next run may have replaced that before the last version came. A run that has stored a segment, and whose listed files were then all replaced, has been outrun.

## Backlogs

A second tester, also a model, showed that the fold assumed an order which no front keeps. A backlog's files pass any number of its playlists, so a name can have the next run's put before its own is listed. The fold now assumes only that one key's writes keep their order, and that files pass each other by a few at most. The front has since stopped a file from passing an HLS playlist that names it, but older fronts do not.

The question is what two puts of one name mean, both before its first listing.

| option | |
|---|---|
| The first is meant. | An uploader that copies a folder sends each file half-written first, so `join` would stand still. |
| The sizes tell. | The next run's segment is the larger half of the time. |
| Dates tell. | A backlog is late for both runs, and clocks may be wrong. |
| Once one file is replaced, all later puts are the next run's. | One false sign would stop a stream for good. |
| **The neighbours tell.** | Chosen. The put is the next run's if two files before it were replaced since its first put, or two after it were stored in between. One is enough if the playlist is behind. Then so is each put whose name was first stored before that one, which heals by itself. |

A playlist is behind if another version came between its newest file and itself. The seeded histories now spool a span of their writes, as a front does. Of 1,500, the earlier fold took a wrong file or misjudged a version in 706, a first try at these rules in 91, and the last in none. It leaves out 50 of 50,156 segments that are there.
The worst mistake on the way was to keep searching the log for an unwatched run after a restart that had been watched. That took a run's own first puts for the last run's.

## What it cost

It was meant to leave less code, and did not. The fold has some 1,200 lines without its tests. The two programs lost about 590 and gained about 540, many of those for other fixes. One timer went, for the age of a run's first segment. The waits for silence and for a missing file stay, since no line says that a put will never come.

A segment no longer costs a HEAD in either program.

[What no fold can tell](../bugs/live-video/clip-guesses.md#a-run-that-nobody-watched) is left out of the seeded histories, where a comment names each case.

## A start

`benchmarks/takeover --nodes 1` starts each command with 5,000 playlists of 150 segments, which it has already joined or recorded. The server and both commands shared three cores of a busy machine, and 20 live streams missed nothing.

| build | `join` | `record` |
|---|---|---|
| before the fold, one run | not known | 34 s, 809 MiB |
| the fold, one run | over 961 MiB | 11 s, 227 MiB |
| and idle segments packed, three runs | 5.9, 4.9, 5.9 s, 540 MiB | 5.9, 5.3, 6.1 s, 226 MiB |

The first two rows have no time for `join`, since its lag left out its listing, and so said 1 s. It now covers that. Packing changed nothing in `record`, whose second row was taken beside other tests.

A `record` that has never seen those playlists must read the log for each. That took over 70 s when each read it alone. A directory's playlists now share one read: 17 s in one directory, and 25 s in 250, one run each. Those playlists shared their files, so the log was short.
Each directory still makes the server scan its log, so thousands of directories with files of their own should take minutes. That was not measured, nor was a first start of `join`, which has 750,000 copies to make.

## Tests

`follower/src/fold/tests` has 4,500 histories of an encoder that restarts, uses names again, sets its clock back, and loses, delays and reorders uploads. `tests/cluster/join/seeded.rs` does the like with two encoders, unequal tracks, outages, trims and the real commands. It has the removed contest's cases of events, stops in the first segments, and restarts of both in one outage.
