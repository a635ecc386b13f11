# Checking a record of requests against the promises, with level 13

A model that had written none of the servers' changes brought [the promises](../../tests/blackbox/PROMISES.md) up to date, recorded clients' requests under faults, and checked the records. The verdicts are model-labelled.
The build was `51f4def3`, on a shared machine with load averages of 75 to 300.

## What the checker had missed

| promise | before | now |
|---|---|---|
| No date lies in the future. | One drill looked, with all servers up. | The check `dates` judges values, listings and the log in every record. A drill puts the time in doubt. |
| An `Idempotency-Key` lasts for ten minutes. | Repeats came within seconds. | `run` repeats 300 appends after its last fault. A drill sends 1.05 million other keys first. |
| An upgrade needs no stop. | It was not checked. | `--previous` upgrades under load and faults. |

Both drills fail on `ef3e5266`. The first draft of the one on dates passed there: the dead server's last reading outvoted the fast clock, until the drill restarted the survivors.

## The runs

| run | seed | requests | verdict |
|---|---|---|---|
| The suite's `quick`, on 5 servers | 1 | 137,075 | **violated** `linearizable`, `read_conditions` and `log_fields` |
| 25 servers, 12 of them down in most faults | 1301 | 84,029 | passed |
| 5 servers, from `ef3e5266` through mixed releases to level 13 | 1302 | 153,529 | passed |
| 5 servers, each of the 32 faults that need no drives or second set | 1303 | 550,665 | passed all that it exercised |
| 36 drills, among them those on fronts, balancers, encoders, old disks and clocks | 1304 | | passed |
| 5 servers, only losing their majority, with 19 pauses | 1305 | 85,215 | **violated** the same three |
| The same, on a debug build with the fix below | 1305 | 79,615 | no violation, and no date in doubt |

Two of the drills first broke off within 5 s, because `nft` was not installed. They passed once it was.

## The violation

No clock was wrong. Three voters were paused for 3.2 s, and one of them then led. It [took the pings that had waited for a step of the clocks](../bugs/wrong-answers/stale-ping-dates-writes-early.md), and dated 963 writes 2.2 s early and in doubt.
One such value counted as modified since its own date. No bytes were lost or altered.
The last two runs were aimed at this. The others have not been repeated with the fix.

## Not checked

- B5 and K1 to K4 at 25 servers, for too little data. The suite's run measured 1.83 times the live bytes.
- An upgrade of 25 servers, of several sets, or from below level 12.
- The other 21 drills, which are mostly on backups, mirrors, recoveries, drives and full disks.
- A leader that wakes from a pause and orders a write before any fresh ping. By the code, that write is still dated in doubt.

## Again, with takeovers and passed packs

Another model repeated the check on `7049efb8`, where a leader that stalls is replaced and a slow gateway passes its packs on. It read the documents and the tests, and none of the servers' code.
The runs shared ten cores of a machine with load averages of 125 to 270, so they say nothing about speed. All had seed 1.

The checker had no short stalls. The new fault `stall_leaders` freezes whoever leads for 30 to 200 ms, 30 times, half of them with F-1 others down. In each of the first three runs, the leader changed 9 to 15 times from one stall to the next.

| run | requests | verdict |
|---|---|---|
| 25 servers: stalls, killed leaders, 12 down and then 12 others, 13 paused, rot on 12 | 53,601 | passed. The disks settled at 1.96 times 1,918 MB, which is under the 2 GB that `disk` needs. |
| 25 servers behind two fronts: stalls, 12 down and then 12 others | 8,737 | passed, and 41 hedges won |
| 9 servers, from `ef3e5266` through mixed releases to level 13, then stalls, F down and rot | 192,076 | passed |
| The first again, with more stalls and a crash of all, for more data | 64,620 | passed. The disks settled in 14 s, at 1.97 times 2,473 MB. |
| The second again | 8,496 | passed, and 46 hedges won |
| The third, with fewer clients, and only stalls and rot after the upgrade | 80,141 | passed |
| 25 servers from `ef3e5266`, stopped for lack of time with 12 upgraded | 44,864 | incomplete, so no verdict |

`check` says that the incomplete record violates `survives`: nine copies got 503, "the source changed". docs/s3.md allows that, but the check knows of such changes only from the final log, which that record lacks.
Each of the nine overlapped an acknowledged write of its source. No other check found a violation there. An upgrade of 25 servers is still not checked to its end.

These checks found no evidence in any of the runs, since their faults or clients were left out: `replacement`, `sets`, `fan_out`, `at_the_bound`, `small_writes`, `comes_back`, `lost_shares`, `hidden_logs`, `snapshots`, `archive`, `lagging`, `drives`,
`advice`, `mirror`, `recovery`, `lost_values`, `front`, `backups`, `provisional_reads`, `blocking_reloads`, `published_bytes` and `video`. No record shows whether a gateway passed a pack on.

The promises gained rows for `join`, notifications, clips, temporary keys, forms, customers, fronts and backups. The checker drives almost none of those, so each row names a test of the suite, or says "not checked".
Rows 3.56 to 3.60 have what the documents no longer promise. Three more rows, since removed with their causes, had where they disagreed.

`rm_empties_a_bucket_with_versions_but_for_what_is_locked` was changed in `0fe520aa`, and is as strict. It had counted one version left. It now names those that must be left, which are the held one and the newest, as docs/undoing.md says.

## An upgrade of 25 servers

A third model, which had written none of the servers' code, repeated the check on `f2a1a64e`. The machine's host took up to 60% of its processor time, so the runs say nothing about speed. All had seed 1, but for the two sets, which had seed 2.

| run | cores | requests | verdict |
|---|---|---|---|
| 25 servers from `ef3e5266` | 4, of which 60% was stolen | | stopped before any server was upgraded: the old release alone was not all `up` within 60 s of two kills |
| 25 servers from `ef3e5266` to level 13, one at a time. While 12 were new: leaders killed and paused, 12 down and then 12 others, all killed with 3 old and 9 empty disks, and one server sent back. All were killed just after the raise. Then stalls, 11 down and rot. | 4 | 130,972 | passed, with 34,923 acknowledged writes. A client that retries lost none of 844 requests. |
| The same, four at a time | 16, shared | 173,889 | passed |
| 25 servers: stalls, 12 down and then 12 others, 13 paused, all killed, rot | 16, shared | 85,884 | passed. The disks settled at 1.99 times 2,483 MB. |
| 25 servers behind two fronts: stalls, 12 down and then 12 others | 16, shared | 12,219 | passed |
| All 59 drills, among them those on backups, mirrors, recoveries, drives and full disks | 4 | | passed |
| Two sets of 5 with drives, from `ef3e5266` to level 13, and then the whole deck of faults | 4 | 869,819 | no violation. It exited with 2, since ten checks get their evidence only from drills. The disks settled at 1.89 times 3,582 MB. |

Not checked: an upgrade from below level 12, and `peak`. The checker still sends no request of `join`, `notify`, `clip`, forms or temporary keys.

The README's tour and docs/upgrading.md were followed as written, with local restarts in place of `ssh`. Five servers with drives went to the new release, back, and on to level 13, where the commands of `ef3e5266` still worked.
No command, option, setting, metric or field of `status --json` has gone since `ef3e5266` but those that the changelog names.

### Tests that had changed

| test or assertion | what replaced it | as strict? |
|---|---|---|
| `a_full_voter_drops_the_shares_…` | It first writes until the leader has no archive. | Yes. That only makes sure of the snapshot which it asserts. |
| `every_clip_is_whole_under_kills_…` | It waits for `record` before the encoder restarts in the restored cluster. | Its assertions are the same, but it no longer asks for a clip across a restart that `record` has not watched. `clip` now refuses that, as its page says. |
| `only_one_running_voter_is_passed_over_…` | Its canvass has 24 peers, of which the rest have agreed. | Yes, and nearer to life. A recovering voter is left to the model checker. |
| The pinned bytes of a drive's record | The new form, with leading zeros. It still reads the old. | Yes. The real `ef3e5266` read the new form after going back. |
| `modified_ms` is 5 | `later_ms()` is 5 | No: clients are shown `earliest_ms()`. **Restored:** all three bounds are asserted. |
| Plain writes get `InDoubt` after a recovery at level 11 | The recovery raises the state to 12, which is asserted, and `from_level_12_a_plain_write_…` has the rule. | Yes, since level 11 no longer runs. |
| Half of a quota is set, with 503 | `the_two_limits_of_a_quota_change_together`, `a_new_bucket_is_never_seen_without_its_tags` | Yes. Both requests are now one record, so there is no half. |
| `assert_is_table` | It also allows hash trees, up to the most that its values could need. | Yes, but for that bound, which is not exact for each pack. |
| A third of all seeds trusted disks after a boot | 170 seeds do, for 167 of the main 500. | Not for sets of 25, which had four such seeds. **Restored:** `twenty_five_servers_pass_when_disks_are_trusted_after_a_boot`. Seeds with drives have 42 for 67, and two sets of 25 run only with the default. |
| Over 100 expiries | Over 50 in each half of the same seeds | Yes. |

These had changed between `f2a1a64e` and `22d07786`:

| test | change | as strict? |
|---|---|---|
| `once_a_gateway_is_overloaded_…` | The expected failure became an assertion, with the same limits and seeds. | Stricter. |
| `a_segment_that_never_came_…` | The same, and its stream now ends first. | Stricter. Its author says that the old setup is refused too, after a wait. |
| `a_closed_put_does_not_undo_…` | The expected failure now closes both connections. Its old setup became a new test. | **No.** The old test wanted the later value. The new one also accepts the earlier value with a 409. That is a right answer, but no help to a client that reads none, as the known issue says. That change has since been taken back, and the old test with it is as it was. |
| Random runs that end with full voters | They end healed instead, but only with the new `--large-packs`. | Yes. |
| `flood_a_link`, two scenarios of upgrades, two drills of fronts, and unit tests of lateness, reports, receipts and takeovers | Shared helpers, new fields and added assertions. | Yes. |

## After the last fix

The checker ran once more, on `68d82770`, with three clusters of 25 side by side. None broke a promise.

| run | requests |
|---|---|
| 12 down and then 12 others, with stalled leaders; the disk settled at 1.99 times | 108,063 |
| the same behind two fronts | 15,380 |
| a rolling upgrade from the real `ef3e5266` to level 13, under faults | 172,160 |
