# Checking every promise from outside

Three checks in a row passed while data could be lost, because they lacked the right request or fault. So [the promises](../../tests/blackbox/PROMISES.md) were listed afresh and frozen, and the black-box
checker gained conditional reads and 27 [drills](../../tests/blackbox/PROMISES.md#drills), by someone who wrote none of the server. Another 16 drills came later. This entry has what it found, with every server as its own process.
All runs were on four to eight cores of a very busy machine, so the load was light. `678a4b7`, `ef2b930`, `286cfd6`, `a704e79`, `1255b2b`, `99182ef`, `074a208`, `4ab1a5b` and `7aac312` were release builds, and those between had assertions on.
[The latest check](#the-check-of-3a91c1b5-after-the-last-fixes) comes last.

## Random faults

The requests were puts, deletes, appends, conditional writes, ranges, listings, reads of the log, copies, uploads in parts, slow transfers, waiting reads, tokens and expiry. A second recorder, written apart from ours, added trims, buckets and presigned URLs.

| commit | checker | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `678a4b7` | as it was | 5, with drives | the deck, without the aimed faults | 202,120 | none |
| `678a4b7` | the second recorder | 5 | kills, pauses, cuts, bad links, empty disks, wrong clocks | about 26,000 | none |
| `678a4b7` | extended | 5 | unreadable and lost shares, crash loops, rot, wipes, a rolling restart, a drain | 62,726 | 416 for conditional ranges that raced an overwrite |
| `2dfe742` | extended | 5, with drives | nine aimed faults, four of drives, kills, pauses, rot, replacement | 152,487 | none |
| `2dfe742` | extended | 25, with 12 down | 12 killed and then 12 others; 12 of 13 holders wiped; leaders killed; 13 wiped | 16,333 | none |
| `eb935fc` | the second recorder | 5 | kills, pauses, cuts, lossy links, rot, wrong clocks | about 10,000 | none |
| `3b64ca5` | extended | 25, with 12 down | 12 killed and then 12 others; 12 of 13 holders wiped; 12 paused; leaders killed; 3 old disks; 13 down; all killed; 13 wiped | 46,536 | none |
| `3b64ca5` | extended | 5 | [seed 3011](../bugs/availability/recovering-server-got-a-tenth.md): the 16 aimed faults, behind paced links | 405,926 | none |
| `3b64ca5` | the second recorder | 5 | kills, pauses, cuts, an empty disk, rot, wrong clocks, over F down | about 32,000 | none |

Two reports were faults of the stricter `survives`, which was corrected. It took for refusals three copies whose source was overwritten meanwhile, which C8 allows. And in a first run of 25 it took for refusals
62 slow downloads that got 503 within a second, since it had not recorded their code. In the run above, all 57 such answers were `SlowDown`.

The run of 25 at `3b64ca5` had 12 clients instead of 64, offered 1 MB/s of segments instead of 50, and dealt each of its faults once, in 96 s. Its 284 MB were too few to judge the disk.
Seed 3011 settled at 1.88 times its 3.0 GB. Its checker came from `19ed888`, which counts a hidden Raft log as a fault from the moment that it is hidden.

    python3 tests/blackbox run RECORD --seed 1 --seconds 1 --processes 2 --threads 6 --mb-per-s 1 --live-mb 60 --whole-deck \
        --faults kill_leader pause_leader kill_half_then_the_other leave_one_holder lose_majority kill_all roll_back

## Drills

Each ran once on each build, with 3 or 5 servers in a set. **At `3b64ca5` all 27 held,** in 227,155 requests. At `678a4b7` the conditional reads also got wrong 416s in every drill whose log could be read.

| drill | at `678a4b7` |
|---|---|
| `return_rotten_drives` | values lost |
| `move_files_between_drives` | values lost |
| `retire_unreadable_drives` | values lost |
| `hang_drives` | no write for 40 s after a restart |
| `replace_segments` | values lost |
| `replace_raft_logs` | writes lost, positions given twice |
| `mount_shares_late` | values lost |
| `miscode_shares` | wrong bytes in ranges, then values lost |
| `cut_the_power` | held |
| `restore_a_copy_and_start_late` | the history diverged |
| `resume_a_voter` | the history diverged |
| `resume_a_holder` | values lost |
| `replace_a_running_machine` | `--wait-up` returned at once, and the majority was lost |
| `destroy_disks_once_up` | held |
| `hang_a_server` | the wiped server was not up in 60 s |
| `ask_what_may_stop` | yes beside a stopping server; a broken link was not counted |
| `set_clocks_wrong` | early expiry; 304 after an overwrite |
| `repair_behind_paced_links` | not repaired in 60 s |
| `upload_slowly_into_another_set` | 26 of 30 refused |
| `drain_beside_a_cut` | the drain did not end |
| `write_through_haproxy` | writes happened twice |
| `write_through_nginx` | writes happened twice |
| `mirror_under_faults` | it never caught up |
| `mirror_a_new_source` | the copy was emptied |
| `recover_from_one_voter` | an intact value lost; the copy overwritten |
| `start_a_copy_of_the_cluster` | the original diverged |
| `lose_too_many_drives` | 12 readable values listed as lost |

## The cases that first showed the bugs

All 74 were run again, once, at `3b64ca5`, and 72 passed.

- With 4 of 25 down, the disk settled at 2.76 times the data. That is [an open bug](../bugs/availability/long-keys-with-four-down.md).
- A server ran beside its clone, and `--wait-up` never returned. The case is wrong: the original had stopped, and the clone listened at an address that `cluster.json` does not name.
  When that was repeated and the clone was moved to the named address, the command returned and nothing was lost.

## Excuses that were removed

- A server that had ever been given rot could stop as often as it liked, even by a panic, and so could one whose own log blamed its shares. Now each harm in the checker's record excuses one orderly exit.
- Only a probe's last attempt in 40 s was judged. Now none may be refused after 20 s, and with F dead a server that has taken a write may refuse nothing more.
- Any cut download passed. Now it needs a later write to its key, or a fault.
- Refusing every slow upload passed. Now those that are sent again, with all servers up, must be acknowledged.

## Each promise

*Held* means that these runs had evidence for it and no violation, which for some is only a part of the promise.

At `678a4b7`, where the runs were too small for the promises about disk:

| verdict | count | promises |
|---|---|---|
| held | 68 | B4 B6 B8 D1 D2 D7 D8 D9 D11 C2 C3 C4 C5 C7 C8 C9 C10 C11 C12 O2 O4 O5 O6 O7 O8 O9 O10 A1 A2 A4 A7 A9 K5 M2 M4 M5 M6 M7 S1 S4 S5 S6 S7 S8 S9 S10 S11 S12 X1 X3 X4 X5 X6 X7 X9 X10 X14 P2 P9 P13 R1 R3 E1 E3 E4 T6 T7 T8 |
| **broken** | 31 | B1 B2 B3 B7 B9 B10 D3 D4 D5 D10 D12 C1 C6 O1 O3 A3 M1 M3 S2 S3 P1 P3 P5 P8 R2 R4 E2 T1 T2 T3 T5 |
| not checked | 34 | B5 D6 D13 O11 O12 A5 A6 A8 K1 K2 K3 K4 S13 S14 X2 X8 X11 X12 X13 X15 X16 P4 P6 P7 P10 P11 P12 T4 I1 I2 I3 I4 I5 I6 |

At `3b64ca5`, where a promise that a [known issue](../../docs/known-issues.md) breaks counts as broken:

| verdict | count | promises |
|---|---|---|
| held | 83 | B4 B6 B8 B9 D1 D2 D3 D7 D8 D9 D11 D13 C2 C3 C4 C5 C6 C7 C8 C9 C10 C11 C12 O2 O3 O4 O5 O6 O7 O8 O9 O10 A1 A4 A7 K1 K3 K5 M2 M3 M4 M6 M7 S1 S2 S3 S4 S5 S6 S7 S8 S9 S10 S11 S12 X1 X3 X4 X5 X6 X7 X9 X10 X14 X15 P3 P5 P6 P8 P11 P13 R1 R2 R3 E1 E2 E3 E4 T2 T4 T5 T6 T8 |
| **broken** | 25 | B1 B2 B3 B5 B7 B10 D4 D5 D10 D12 C1 O1 A2 A3 K2 M1 M5 S14 P1 P2 P7 R4 T1 T3 T7 |
| not checked | 25 | D6 O11 O12 A5 A6 A8 A9 K4 S13 X2 X8 X11 X12 X13 X16 P4 P9 P10 P12 I1 I2 I3 I4 I5 I6 |

These runs broke only B5 and K2. The rest follow from the open bugs, each of which has a test that is expected to fail:

| open bug | promises |
|---|---|
| [A resumed leader that is killed at once](../bugs/data-loss/resumed-leader-killed-at-once.md) | B1 B2 B3 B7 B10 D4 C1 O1 M1 P7 |
| [Old data directories beneath mount points](../bugs/data-loss/used-mount-points.md) | B1 D10 A2 |
| [The mirror follows old disks with a trimmed log](../bugs/backups/mirror-trimmed-old-disks.md) | R4 |
| [A history that was given up halts the voters again](../bugs/backups/given-up-history-halts-again.md) | A3 |
| [Two sets with one id](../bugs/backups/two-sets-with-one-id.md) | P2 |
| [A balancer drops pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md) | S14 |
| [nginx's clock is set back](../bugs/wrong-answers/nginx-clock-set-back.md) | D12 M5 |
| [A bad sector in the index](../bugs/availability/unreadable-index-stops-server.md) | D5 |
| [A set that was down while the voters moved](../bugs/availability/set-down-while-voters-moved.md) | P1 |
| [Long keys with four down](../bugs/availability/long-keys-with-four-down.md) | B5 K2 |
| [Broken links between sets are not counted](../bugs/wrong-answers/links-between-sets-are-not-counted.md) | T1 T3 T7 |

## The check of `ef2b930`

Every seed was new. No run lost data. There were three findings:

- **[A recovery gave one position to two writes](../bugs/backups/recovery-reuses-positions.md)** (O12), and a reader of the log was not told.
- **A value was dated 40 days ahead, and so did not expire** (E3). Two clocks of five were put right just as the leader's and another went wrong. `set_clocks_wrong` met that by chance, and in
  `pass_wrong_clocks_around` it struck 33 values of 600.
- **Only 251 of the 282 core tests of ceph/s3-tests passed,** instead of 254: an unquoted tag in a write's `If-None-Match` got 400. That broke put_object_ifnonmatch_good, put_object_if_match and
  multipart_put_object_if_match. At `fc84d4d` the same 254 pass as before.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 4102 | 25, with drives and 12 down | 12 killed and then others; 12 of 13 holders wiped, or their drives lost; an old disk with cut links; rot, then a replacement, wipes and cold starts with old disks beside it; leaders killed and paused; 13 down; 13 wiped | 169,885 | none |
| `run` | 4110 | 25, with no caches and 12 down | old disks; a rotten log; a lost disk found; interrupted snapshots; restarts beside 12 slow disks, crash loops or few links; hidden logs; strikes during small writes | 150,909 | none |
| `run` | 4106 | 2 sets of 5, with drives and no caches | 15 kinds, each in both sets at once; a set without a majority; rolling restarts; a set added and drained | 217,168 | none |
| the second recorder | 4111 to 4115 | 3 or 5 in each of 1 to 3 sets | wrong clocks together with old and empty disks, rot, drives, drains, one-way and lossy links, and over F down | 199,996 | none |
| the 27 drills | 4101 | 3 or 5 in a set | | 212,667 | E3 |
| 14 drills | 4108 | 7 in a set | | 102,205 | none |
| 3 drills | 4116 | 25 | 12 wiped and the power cut during their repair; a resumed voter; 12 destroyed once up | 35,143 | none |
| the 16 new drills and the recovery's, most of them twice | 4103 to 4120 | 3 or 5 in a set | see [their list](../../tests/blackbox/PROMISES.md#drills) | about 180,000 | O12, E3 |

Seed 4102 had 32 clients, which offered 15 MB/s of segments, and settled at 1.99 times its 2.9 GB. After overwrites, deletes, a trim and 12 kills in the middle of uploads, another cluster of 25 settled at 2.00 to 2.02 times.

    python3 tests/blackbox run RECORD --seed 4102 --seconds 1 --drives 2 --processes 2 --threads 16 --mb-per-s 15 --whole-deck --faults \
        fan_out_then_lose_the_holders cut_off_an_old_disk lose_the_drives_of_the_holders kill_leader pause_leader kill_half_then_the_other \
        leave_one_holder lose_majority kill_all_and_damage wipe_then_rely_on_them corrupt replace_machines

`recover_from_one_voter` could pass although the survivor did not have the uncommitted write, since the drill looked only for its shares. Now the followers' logs hang, the leader dies as soon as it alone has the entry,
and the recovery must be seen to keep or undo it.

These were checked by hand, or only in part:

| promise | what was done | what was not |
|---|---|---|
| I1, I2 | The tour ran as printed. | It began with the built program, not with `cargo run`. |
| I3 | Nothing. | The whole test suite, from a fresh checkout, on a machine with only the stated tools. |
| I4 | The package was installed, installed again beside its running server, and purged. It asked systemd to start nothing, and left data and keys. Three containers of the image served under Podman, with `--network host`, and one came back by `--restart`. | The unit was only verified, not run. The machine refused Podman's default limits on files and processes, so they were 4,096. There was no Docker daemon. |
| I5 | The 24 tests of `tests/interop` for S3 clients, encoders, examples, `mc` and the mirror passed. | Runbooks that no drill follows. |
| P12 | A directory of an unknown version was refused, and left untouched. | No two releases have the same numbers yet. |

| verdict | count | promises |
|---|---|---|
| held | 97 | B4 B6 B8 B9 D1 D2 D6 D7 D8 D9 D11 D13 C2 C3 C4 C5 C6 C7 C8 C9 C10 C11 C12 O2 O3 O4 O5 O6 O7 O8 O9 O11 A1 A4 A5 A6 A7 A8 A9 K1 K3 K4 K5 M2 M4 M6 M7 S1 S2 S3 S4 S5 S6 S7 S8 S9 S10 S11 S12 S13 X1 X2 X3 X4 X5 X6 X7 X8 X9 X10 X11 X12 X13 X14 X15 X16 P3 P4 P6 P9 P10 P11 P12 P13 R3 E1 E4 T2 T4 T5 T6 T8 I1 I2 I4 I5 I6 |
| **broken** | 35 | B1 B2 B3 B5 B7 B10 D3 D4 D5 D10 D12 C1 O1 O10 O12 A2 A3 K2 M1 M3 M5 S14 P1 P2 P5 P7 P8 R1 R2 R4 E2 E3 T1 T3 T7 |
| not checked | 1 | I3 |

These runs broke only O12 and E3. The open bugs in the table above were still open, and count as before. The rest were found in the same build by those who reviewed its fixes, and were not repeated here:

| bug | promises |
|---|---|
| [A drive was retired behind links to its files](../bugs/data-loss/retired-behind-links.md) | P8 |
| [A balancer repeated a copy](../bugs/data-loss/balancer-repeats-copy.md) | M3 |
| [An old reading of a clock voted](../bugs/data-loss/unchecked-clock-reading-votes.md) | E2 |
| [A recovery acknowledged a dead append](../bugs/backups/recovery-acknowledges-dead-append.md), and [a repeat trusted an MD5](../bugs/backups/repeat-trusts-md5.md) | P5 O10 |
| [A very late write stayed in the mirror's copy](../bugs/backups/mirror-very-late-write.md) | R1 R2 |
| Repair stood still behind a slow link that was not paced | D3 |

## The check of `286cfd6`

Every seed was new. No run lost data, and none found a new bug.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 5201 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 2.005 times its 2.9 GB | 152,077 | none |
| `run` | 5205 | 25, with no caches and 12 down | an old disk; a rotten log; a lost disk found; interrupted snapshots; restarts beside 12 slow disks, crash loops or few links; lost shares during uploads; hidden logs | 161,981 | none |
| `run` | 5206 | 2 sets of 5, with drives and no caches | drives unmounted, swapped and retired; no indexes; leaders killed and paused; all killed; old disks | 114,299 | none |
| the second recorder | 5203, 5204 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, old and empty disks, rot, one-way and lossy links, over F down | 77,953 | none |
| the 43 drills | 5202 | 3 or 5 in a set | | 286,788 | O12, [as known](../bugs/backups/recovery-reuses-positions.md) |
| downloads over TLS 1.2 and 1.3 | | 3 | kept-alive connections with up to 20 pipelined reads and writes, sent in fragments; 60 readers that stalled for up to 22 s, and 300 that never read | 9,240, with 1.9 GB compared | none |

The same 254 core tests of ceph/s3-tests pass as before.

A first run of seed 5203 is not counted. The shell that had started it ended, and two paused voters died of SIGHUP at that moment, as a paused `sleep` does when it is started in the same way. The recorder started them again
but still took them for paused, and so reported the answers of the next second as given without a majority.

All 74 cases that first showed the bugs passed. Two of them prove less than that suggests:

- **The recovery that applied a dead entry** no longer gets that entry into the leader's log, since a leader that is alone appends nothing. When the followers' logs hang instead, only the leader has the entry.
  Then `678a4b7` loses the older value, and this build keeps it. `recover_from_one_voter` already works in that way.
- **The server beside its clone** passes only if the clone is the one that stops, and either may. The clone listens at an address that no other server knows. The voters cannot dial it, so `--wait-up` rightly reports broken links,
  as it does if the original never wakes. It succeeded at once when the known address was forwarded to the same process. In six runs in which the clone survived and was moved there, nothing was lost.

A promise that a known issue breaks counts as broken. Only O12 was broken by these runs.

| verdict | count | promises |
|---|---|---|
| held | 110 | all others |
| **broken** | 18 | B1 B2 B3 B5 B7 B10 D4 D5 D10 C1 O1 O12 A3 K2 M1 S14 R1 R2 |
| not checked | 5 | I1 I2 I3 I4 I5; the checks by hand were not repeated |

| bug | promises |
|---|---|
| [A server that goes back for a moment](../bugs/data-loss/brief-resumption-forks.md) | B1 B2 B3 B7 B10 D4 C1 O1 M1 |
| [Many miscoded shares of one pack](../bugs/availability/many-miscoded-shares-of-one-pack.md) | B1 D5 A3 |
| [A recovery reuses positions](../bugs/backups/recovery-reuses-positions.md) | O12 |
| [Another store's very late write](../bugs/backups/mirror-complete-before-late-write.md) | R1 R2 |
| [A balancer drops pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md) | S14 |
| [Long keys with four down](../bugs/availability/long-keys-with-four-down.md) | B5 K2 |
| Found by others, and fixed after this build: [voters in old data directories](../bugs/data-loss/old-voters-trust-their-labels.md) | B1 D10 |
| Likewise: [a dead pack](../bugs/availability/dead-pack-holds-the-window.md) and [bulk uploads](../bugs/availability/bulk-uploads-refuse-each-other.md) kept writes out | A3 |

Seventeen that were broken at `ef2b930` now hold: D3 D12 O10 A2 M3 M5 P1 P2 P5 P7 P8 R4 E2 E3 T1 T3 T7. None that held is broken. Most of their bugs were found by review, and the schedules of those were not repeated here;
for them the evidence is each fix's own test.

[The leader's extra round trip](../bugs/data-loss/resumed-leader-killed-at-once.md) broke no promise on time. The list has none on latency, and its limits held: after a restart beside 12 slow disks, the slowest of the four timed, a write took 11.6 s of the 20 allowed.
The README's figures for latency were not measured again.

## The check of `a704e79`

Every seed but 3011 was new, and each run was made once, on up to seven cores of a machine whose load average reached 470. No run lost data. There was one new finding:
**[a value that miscoded shares kept from being read was in no report](../bugs/wrong-answers/undecodable-value-unreported.md).**

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 6301 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 2.011 times its 3.0 GB | 162,250 | none |
| `run` | 3011 | 5, behind paced links | the 16 aimed faults, by [the recorded command](../bugs/availability/recovering-server-got-a-tenth.md); the slowest recovery took 28 s of the 60 allowed | 356,463 | none |
| `run` | 3011 | the same | the same with 64 clients instead of 16, since the first runs' load is not known; 36 s | 501,098 | none |
| `run` | 6306 | 2 sets of 5, with drives and no caches | drives unmounted, swapped and retired; a set without a majority; a set added and drained; a rolling restart; old and empty disks; all killed | 145,570 | none |
| `run` | 6308 | 5, each with other extreme `[tuning]` from its first restart | kills, pauses, old and empty disks, a rolling restart | 136,010 | none |
| `record` | 6307 | 5 | a rotation of the CA, and a renewal; the only 503s were for 14 copies whose source had changed | 29,543 | none |
| the second recorder | 6303, 6304 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, old and empty disks, rot, one-way and lossy links, over F down | 55,212 | none |
| the 43 drills | 6302 | 3 or 5 in a set | | 285,373 | O12, [as known](../bugs/backups/recovery-reuses-positions.md) |
| by hand | | 25, with no caches | 6 to 12 shares of one value miscoded in the same bit, with none or six down | under 100 | D5 T1 T2 T4 T5 T6 |

### Installing, and the printed commands

These began from a fresh clone, with the release build put in its place. The commands were taken from the documents' text.

| promise | what was done | what was not |
|---|---|---|
| I1, I2 | The whole tour, with Ctrl-C and a second `cluster up`. That failed on a port in use when it followed `kill $!` at once, so the tour now waits for that server. | `cargo run` did not build the program. |
| I3 | **Broken:** `scripts/test` had passed once on this commit and [failed once](../bugs/tests/test-assumed-every-voter-halts.md). In a minimal Debian with only Rust and gcc, `cargo check --workspace --all-targets` passed. | The suite was not run again, nor in that Debian. |
| I4 | The package ran under systemd, in four containers. Installing it started nothing, installing it again restarted nothing, and purging left data and keys. Three containers of the image served, and one came back after `kill -9`. | The machine refused Podman's default limits on files and processes, so they were 4,096. There was no Docker daemon, and `format` too ran with `--network host`. |
| I5 | The 56 tests of `tests/interop` passed, which run every listed client and example. The move from MinIO was made from a real one, of February 2026. These runbooks were followed: deploying, a rolling restart, an upgrade from `678a4b7`, rotating, renewing, a leaked CA for HTTPS, a lost disk, a dead machine, and a lost first set on separate hosts. The guide gave the versions as 8, and now says 9. | A lost zone, a diverged history and a leaked server's key. `ssh` was a stand-in that entered a container. |

### Which known issue breaks which promise

The last check counted 17 promises as broken without having seen it. This time each open bug was made to show, with real servers unless the table says otherwise.

| bug | what was seen | it breaks | it does not break |
|---|---|---|---|
| [A server that goes back for a moment](../bugs/data-loss/brief-resumption-forks.md) | In the simulator, with one faulty server of three, two deletes were acknowledged at position 7 in all 8 seeds. In 7 a GET then returned the value that the first had deleted. The voters halted. | B3 O1 O2 M1 by that position; B2 C1 B10 by that read; B1 B7 D4, since one of the two writes must be given up; A3 by the halt. O2 and this cause of A3 had not been counted. | Nothing that was counted. B7 is broken by its check, though no leader was elected. Listings and conditions would go wrong likewise, but were not tried. |
| [Many miscoded shares](../bugs/availability/many-miscoded-shares-of-one-pack.md) | With 11 miscoded and none down, every read got 503 for a minute, while `status` spared 12 failures and said `settled`, `--wait-up` succeeded and `lost` listed nothing. With six and six down, one read of five succeeded. Up to ten were read around, and replaced. | D5, and B1 in that the value cannot be read. T1 T2 T4 T5 T6 had not been counted. | A3: the same servers read another value throughout. No bytes were wrong. |
| [A recovery reuses positions](../bugs/backups/recovery-reuses-positions.md) | One position named two writes, and its reader got 200 and not 410. | O12 | B3, since it is beyond the bound. |
| [Another store's very late write](../bugs/backups/mirror-complete-before-late-write.md) | A copy that was called complete had a key that had been deleted. | R1 R2 | |
| [A balancer drops pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md) | 2 of 20 writes reached a server, behind each program. | S14, if a body that the balancer has counts as arrived. | S14 at a server itself, or B1: none of them was acknowledged. |
| [Long keys with four down](../bugs/availability/long-keys-with-four-down.md) | With keys of 500 bytes, shares and index took 2.75 times the data. | B5 K2. The [known limits](../../README.md#known-limits) on small values and on five or more down would break B5 by themselves. | |

D10 had been counted for [voters in old data directories](../bugs/data-loss/old-voters-trust-their-labels.md), and A3 for [a dead pack](../bugs/availability/dead-pack-holds-the-window.md) and [bulk uploads](../bugs/availability/bulk-uploads-refuse-each-other.md). The tests of all three pass on this build.

### Each promise

| verdict | count | promises |
|---|---|---|
| held | 99 | all others; P12 only for unknown versions, since no two releases have the same numbers |
| **broken,** as seen above | 24 | B1 B2 B3 B5 B7 B10 D4 D5 C1 O1 O2 O12 A3 K2 M1 S14 R1 R2 T1 T2 T4 T5 T6 I3 |
| **broken,** as found by others | 9 | D10 O6 S3 S13 X1 X10 X15 P8 R4 |
| not checked | 1 | P7: no run forced a fork on real servers |

The nine were found in the same build by reading it, and were not repeated here. **These runs met none of them,** although several need no fault at all, so *held* says only that the checker's requests found nothing.

| bug | promises |
|---|---|
| [Old voters that did not hear each other](../bugs/data-loss/old-voters-unheard.md), and [pruning for hidden shares](../bugs/data-loss/pruned-for-hidden-shares.md) | D10 |
| [A failed read of the log looked whole](../bugs/data-loss/cut-log-looks-whole.md) | O6 |
| [A second condition on a source was dropped](../bugs/data-loss/second-source-condition-dropped.md) | S3 |
| [An abort without its key deleted the bucket](../bugs/data-loss/abort-without-key-deletes-bucket.md) | S13 |
| [A private bucket was read as open](../bugs/security/private-bucket-read-as-open.md) | X1 X10 |
| [Steady uploads were cut for strangers](../bugs/security/steady-uploads-were-cut.md) | X15 |
| [A mount between drives](../bugs/data-loss/bind-mount-between-drives.md), and [a drive that was refilled as it retired](../bugs/data-loss/refilled-while-marked-retired.md) | P8 |
| [The mirror followed a resumed source](../bugs/backups/mirror-resumed-source.md) | R4 |
| [A copy onto itself undid a write](../bugs/data-loss/copy-onto-itself-undoes-write.md) | B1, again |

## The check of `1255b2b`

Every seed was new, and each run was made once, on eight cores of a busy machine. No run lost data, and none found a new bug.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 7401 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 1.984 times its 2.8 GB | 129,850 | none |
| the second recorder | 7403 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, old and empty disks, rot, one-way and lossy links, over F down | 41,520 | none |
| the 43 drills | 7402 | 3 or 5 in a set | | 218,207 | O12, [as known](../bugs/backups/recovery-reuses-positions.md) |
| by hand | | 3 | a fork, twice, from an old disk image while another voter was down | 1,274 | none |
| by hand | | 25, with no caches | 11 shares of one value miscoded in the same bit | under 100 | B1 D5, [as known](../bugs/availability/many-miscoded-shares-of-one-pack.md) |

When the two sides of a fork met, all three voters halted and said `diverged`. They served nothing, before or after a restart. The runbook kept the lone voter's side once and the other side once, and each time all 50 of its values were read back.
The miscoded value still gets 503, but `status` now has a `PROBLEM` and is not `settled`, `lost` lists the key, and `--wait-up` fails.

The same 254 core tests of ceph/s3-tests pass as before. Of the 74 cases that first showed the bugs, 73 passed. In the other, a server ran beside its clone, one of them stopped, and `--wait-up` never succeeded.
That is [the case that passes only if the clone stops](#the-check-of-286cfd6). It does not say which did, so its schedule was run again with a look inside. The clone survived, and the servers' states were the same, because no voter could dial it.
A second after the known address was forwarded to it, `--wait-up` succeeded, and the loss of another disk then lost none of 1,503 objects.

A promise that a known issue breaks counts as broken. These runs broke only B1, D5 and O12.

| verdict | count | promises |
|---|---|---|
| held | 106 | all others; P12 only for unknown versions |
| **broken** | 20 | B1 B2 B3 B5 B7 B10 D4 D5 D10 C1 O1 O2 O12 A3 A8 K2 M1 S14 R1 R2 |
| not checked | 7 | D13 P11 I1 I2 I3 I4 I5; their runs were not repeated |

| bug | promises |
|---|---|
| [A server that goes back for a moment](../bugs/data-loss/brief-resumption-forks.md) | B1 B2 B3 B7 B10 D4 C1 O1 O2 A3 M1 |
| [Many miscoded shares](../bugs/availability/many-miscoded-shares-of-one-pack.md) | B1 D5 |
| [A cluster that is restored around its shares](../bugs/data-loss/restored-around-shares.md) | D10 |
| [A given-up voter returns early](../bugs/backups/given-up-voter-returns-early.md) | A3 |
| [Many deletes with a tiny reserve](../bugs/availability/deletes-outgrow-tiny-reserve.md) | A8 |
| [A recovery reuses positions](../bugs/backups/recovery-reuses-positions.md) | O12 |
| [Another store's very late write](../bugs/backups/mirror-complete-before-late-write.md) | R1 R2 |
| [A balancer drops pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md) | S14 |
| [Long keys with four down](../bugs/availability/long-keys-with-four-down.md) | B5 K2 |

O6, S3, S13, X1, X10, X15, P8 and R4 hold again, but these runs never met the bugs that broke them. For those bugs, as for the others that were fixed since `a704e79`, the evidence is each fix's own test.

## The check of `99182ef`

Every seed was new, and each run was made once, on six cores of a busy machine. No run lost data or gave a wrong answer. One found that [unequal `ping_ms` could prevent any election](../bugs/wrong-answers/unequal-ping-intervals.md).

A third recorder, the *mixer*, took the place of the drills. It gives every disk an ext4 of its own, and combines faults with operations while expiry, merging and a mirror run. It destroys a disk or a drive as soon as `status` allows that.
In the end it reads everything with each server down in turn, compares the mirror, deletes everything and measures what is left.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 8501 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 2.005 times its 3.0 GB | 175,310 | none |
| the second recorder | 8503 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, empty disks, rot, one-way and lossy links, over F down | 21,723 | none |
| the mixer | 54, from 8612 to 8783 | 3, 5 or 7 in each of 1 to 3 sets | 97 power cuts, 760 lost disks, drives or indexes, 86 late mounts, 104 drains, 21 recoveries; full disks, slow and failing syncs, extreme `[tuning]`, rotations of the CA | 569,331 | none |
| the mixer | 8662 | 2 sets of 3 | the same, with unequal `ping_ms` | 7,047 | A3 |

Eight early runs of the mixer are not counted, for faults of its own. Three that are counted left 5 to 27 MB of shares behind, probably on retired drives that it had failed to destroy; once that was mended, none left over 0.4 MB.
**It is weak evidence:** two runs on `678a4b7` passed too, and it met none of the other bugs that were found in `99182ef` and have been fixed since.

| verdict | count | promises |
|---|---|---|
| held | 86 | all others |
| **broken** | 20 | those of `1255b2b`, by the same known issues, which were not provoked again; A3 by the finding too |
| not checked | 27 | C12 O11 A1 A2 A5 A6 S13 X2 X8 X11 X12 X13 X15 X16 P6 P7 P9 P10 P12 P13 R4 I1 I2 I3 I4 I5 I6; the drills, the first cases and the checks by hand were not repeated |

## The check of `074a208`

Every seed but 3011 was new, and each run was made once, on 14 cores at a load average of up to 170. No run lost data within the bound. The mirror's change in `1eb3bd5` came too late for them.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 9601 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 1.992 times its 2.9 GB | 140,355 | none |
| `run` | 3011 | 5, behind paced links | the 16 aimed faults; the slowest recovery took 26 s of the 60 allowed, and the slowest restart 11.8 s of 20 | 285,088 | none |
| the second recorder | 9603 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, old and empty disks, rot, one-way and lossy links, over F down | 15,147 | none |
| the mixer | 9611 to 9618 | 3, 5 or 7 in each of 1 to 3 sets | as before, with 17 power cuts and 6 recoveries | 87,767 | none |
| the 43 drills | 9602 | 3 or 5 in a set | | 244,917 | O12, [as known](../bugs/backups/recovery-reuses-positions.md); **P5** |

All 74 cases that first showed the bugs passed, as do the same 254 core tests of ceph/s3-tests. Voters with unequal `ping_ms` now elect a leader.
The README's tour worked. The package was installed, installed again and purged, with a stand-in for `systemctl`. Three containers of the image served, and one came back after `kill -9`.

### A recovery loses the values that the lost history had compacted

After `recover_from_one_voter`, `lost` listed 27 values of the second set, none of whose disks had failed. The drill expects one, which the lost history had overwritten. It read one of the others, which no client had written again, and got 503.
Two more runs of the drill did not show it, one of them on `99182ef`.

The likely cause is a compaction in the 13 s for which the survivor was down, since that value was written beside one that had died. When one was provoked, by 80 deletes that the survivor lacked, 66 of their neighbours were `gone` too, with this build and with `99182ef`.
The set frees the old packs once the moves are committed, and the survivor's index still points at those. By reading, a merge does the same.

No bytes were wrong. [The runbook](../../docs/runbooks/disaster.md#the-first-set-is-lost) warns of values that lost writes had "moved", and P5's own check allows a 503 for what `lost` lists. But P5 says that only what the voter had not received is lost, so it counts as broken.

### Each promise

A promise that a known issue breaks counts as broken. These runs broke only O12 and P5; the rest is by reading each issue.

| verdict | count | promises |
|---|---|---|
| held | 106 | all others; I1 without building the program; P6 only for old files after a recovery; P11 only amid other faults, which failed requests too; P12 only for unknown versions |
| **broken** | 26 | B1 B2 B3 B5 B6 B7 B10 D4 D5 C1 C6 O1 O2 O12 A3 K2 M1 S1 S2 S14 P5 P7 R1 R2 R4 I5 |
| not checked | 1 | I3, for which the whole suite must run. Nor were I5's clients and runbooks tried again, or a fork forced for P7. |

| bug | promises |
|---|---|
| [A voter that goes back for a moment](../bugs/data-loss/brief-resumption-forks.md) | B1 B2 B3 B7 B10 D4 C1 O1 O2 A3 M1; P7, since nothing need halt after a follower did |
| [Many miscoded shares](../bugs/availability/many-miscoded-shares-of-one-pack.md) | B1 D5; C6 S1 S2 by arithmetic, for the match that is chance |
| [A large tail on slow links](../bugs/availability/large-tail-slows-failover.md) | B6 A3 |
| [Paused leaders after a restart](../bugs/availability/paused-leaders-after-a-restart.md) | A3 |
| [A recovery reuses positions](../bugs/backups/recovery-reuses-positions.md) | O12 |
| [A recovery after a compaction](../bugs/backups/recovery-loses-moved-values.md), since fixed | P5 |
| [Another store's very late write](../bugs/backups/mirror-complete-before-late-write.md) | R1 R2 |
| [An old state directory](../bugs/backups/mirror-old-state-hides-a-write.md) | R4, and I5 for the runbook of the restore |
| [The restore misses a resumed source](../bugs/backups/restore-misses-a-resumed-source.md) | I5, likewise |
| [A balancer drops pipelined writes](../bugs/wrong-answers/balancer-drops-pipelined-writes.md) | S14 |
| [An unread answer cuts the last write](../bugs/wrong-answers/unread-answer-cuts-last-write.md) | none as they are worded: that body never arrives, and is not acknowledged |
| [Long keys with four down](../bugs/availability/long-keys-with-four-down.md) | B5 K2 |

D10 and A8 hold again. These runs did not repeat [the restore](../bugs/data-loss/restored-around-shares.md) or [the deletes](../bugs/availability/deletes-outgrow-tiny-reserve.md) that broke them, so for those, as for the others that were fixed since `99182ef`, the evidence is each fix's own test.

## The check of `4ab1a5b`

Every seed was new, and each run was made once, on eight cores at a load average of up to 400. No run lost data within the bound. Attacks by hand showed that **a restore can destroy an acknowledged write.**

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 10701 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 1.996 times its 2.8 GB | 153,759 | none |
| the second recorder | 10704 | 25 | wrong clocks, kills, stops, pauses, old and empty disks, rot, one-way and lossy links | 32,971 | none |
| the second recorder | 10703 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, empty disks, rot, one-way and lossy links, over F down | 32,233 | none |
| the mixer | 10721, 10722 | 3 in each of 2 sets, at first | lost and full disks, late mounts, power cuts, a drain, 4 recoveries | 20,131 | none |
| the 43 drills | 10702 | 3 or 5 in a set | | 250,710 | O12, [as known](../bugs/backups/recovery-reuses-positions.md) |

### Attacks on the latest fixes

| fix | attack | outcome |
|---|---|---|
| [A flood and `may-stop`](../bugs/availability/flood-blocks-may-stop.md) | About 1,000 abandoned requests a second, while a server lost a drive or files. | It said yes all 19 times before a loss, and no all 18 times just after one. |
| [A download and a drain](../bugs/availability/download-waits-for-drained-set.md) | 14 slow downloads, of whole values, ranges and parts, outlasted two sets. Three of their four values were then overwritten or deleted. | All were whole and right. |
| [Crash loops and the canvass](../bugs/data-loss/crash-loops-outrun-canvass.md) | Two of seven restarted every 0.15 to 1 s, and the leader was killed or paused, 14 times. | Writes resumed within 5.2 s. |
| [ETags for each bucket](../bugs/backups/mirror-stops-for-one-buckets-etags.md) | Within one bucket of the copy, only the newer objects had ETags of their own, as after a change of its encryption. | **The mirror stopped in every run,** even when told to start over. Nothing was lost. |
| the same | The state directory went back with the disks, and a bucket's only key had lost a write of a new value. | **The mirror overwrote that write,** where `074a208` stops. It is a case of [a known issue](../bugs/backups/mirror-old-state-hides-a-write.md), and the cost of this fix. |

### A restore put an older value over a newer one

The mirror was killed, a key was written, and the cluster was recovered from a voter that had that write. The guide's restore then replaced it with the copy's older value, and exited with 0. That happened in two cases:

- The copy's object was from before the mirror, and had been kept, as it is without `--delete-extra`.
- The object was in parts, in a store that has its own ETags for those and does not give their parts. `99182ef` does the same.

In both, the copy's ETag is of no write in the log, and the restore takes that for a write that the cluster has lost (`judge_differing`, in `mirror/src/restore/evidence/mod.rs`). That breaks B1 and I5.

### Each promise

A promise that a known issue breaks counts as broken. These runs broke only B1, O12, R4 and I5; the rest is by reading each issue.

| verdict | count | promises |
|---|---|---|
| held | 99 | all others; P12 only for unknown versions |
| **broken** | 27 | those of `074a208`, and X4, for [a token while no majority of clocks agrees](../bugs/wrong-answers/token-outlasts-its-time-in-doubt.md) |
| not checked | 7 | D13 P6 P11 I1 I2 I3 I4. Nor were the first cases repeated, or I5's clients and other runbooks. |

## The check of `7aac312`

Every seed was new, and each run was made once, on eight cores of a busy machine. No run lost data within the bound. The changes to the restore from `c82357e` on came too late for them.

| checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|
| `run` | 11801 | 25, with drives and 12 down | those of seed 4102, by the same command; it settled at 1.978 times its 2.8 GB | 149,789 | none |
| the second recorder | 11803 | 3 in each of 3 sets, with sets added and drained | wrong clocks, kills, pauses, empty disks, rot, cut and lossy links, over F down | 46,736 | none |
| the 43 drills | 11802 | 3 or 5 in a set | | 331,405 | O12, [as known](../bugs/backups/recovery-reuses-positions.md) |
| `record` | 11806 | 5 | a rotation of the CA, and a renewal; the only 503s were for 11 copies whose source had changed | 33,854 | none |
| the mixer | 11807 | 2 sets of 5 | extreme and unequal `[tuning]`, lost disks, a drain, a power cut; it was stopped before its last checks | 8,173 | none |

**The mixer's cluster took 138 s to settle.** With no clients, four servers kept writing and dropping shares of 1.7 MB, until that ended by itself. The cause was not found. It may be a merge that
kept timing out, since one server's `request_timeout_ms` was 300 and two had a `link_mbit` of 100.

Of the 74 cases that first showed the bugs, 54 were run, and passed. The other 20, and those of the mirror, passed at `5ffdf94e`, which has three later fixes to the restore. The same 254 core tests of ceph/s3-tests pass.
The last check's attacks on the mirror now fail. It goes on with mixed ETags, and stops for the old state directory. In both cases the restore keeps the newer value, names its key and exits with 1.

| promise | what was done | what was not |
|---|---|---|
| P6 | Without `--yes` no file changed. It was killed at 6 of its 15 renames, run again, and everything was read. Two old voters of three, with their old configurations, served nothing, and the one whose log was read knew why. | The form for separate hosts was not interrupted. |
| P11 | After `retire`, a server refused the old CA's certificate. | |
| I1, I2 | The tour ran as printed, with Ctrl-C and a second `cluster up`. | `cargo run` did not build the program. |
| I4 | The package was installed, installed again beside its running server, and purged, with a stand-in for `systemctl`. | The image was built, but not run. |

A promise that a known issue breaks counts as broken. These runs broke only O12; the rest is by reading each issue.

| verdict | count | promises |
|---|---|---|
| held | 105 | all others; D13 on that one run; P6, I1 and I4 in part, as above; P12 only for unknown versions |
| **broken** | 27 | those of `4ab1a5b`; P5 now only for [extents with equal checksums](../bugs/backups/recovery-confuses-equal-checksums.md) |
| not checked | 1 | I3, for which the whole suite must run. Nor were I5's clients and most runbooks tried again. |

## The check of `1eea498`

The list gained 28 promises with format 11. The checker gained POSTs, two writes in one second, and seven drills: of backups, the front, replays, bare majorities, reused names, clones and a second founding.
The stricter check of dates finds 110 wrong answers from `16c6663` in one short drill, and none here.

Every seed was new. The runs shared ten cores at a load average of 70 to 1,000. No run lost data or gave a wrong answer. `1eea498` was a release build, and `fc7f117` had assertions on.

| commit | checker | seed | servers | faults | requests | violations |
|---|---|---|---|---|---|---|
| `1eea498` | `run` | 12925 | 25, with drives and 12 down | 12 killed and then 12 others; 12 of 13 holders wiped; an old disk with cut links; a damaged cold start; leaders killed and paused; 13 down; 13 wiped | 93,619 | none |
| `1eea498` | `run` | 12903 | 3, with no caches | the aimed faults and the whole deck | 365,567 | none |
| `1eea498` | `run` | 12905 | 5 | the same | 416,874 | none |
| `1eea498` | `run` | 12906 | 5, with 96 clients and no limit on bytes | leaders killed and paused; 2 killed and then 2 others; all killed; it settled at 1.69 times its 2.5 GB | 80,961 | none |
| `1eea498` | the 50 drills | 12902 | 3 or 5 in a set | | 347,412 | A3 in `cut_the_power`, on stalled disks |
| `fc7f117` | `run` | 12926 | 25, with 12 down | 12 killed and then 12 others; a paused leader; 13 wiped; it settled at 1.95 times its 2.4 GB | 40,265 | none |
| `fc7f117` | 4 drills | 12907 | 5 | backups, the front, bare majorities, destroyed disks | 46,507 | none |

Between its faults, seed 12906 stored about 80 to 170 MB/s, and answered up to 2,500 requests a second. That is what those busy cores held together with the clients, and says little of the build's own limit.
Seed 12925 dealt fewer faults than seed 4102, and its 1.1 GB were too few to judge the disk.

- **Servers blamed their sound memory,** over 360 times, and no check failed for it. It was seen in a log. [A move could not be verified with a server down](../bugs/data-loss/no-move-with-a-server-down.md), which had just been fixed.
  Now every run fails for such an alarm. `destroy_disks_once_up` then failed at `1eea498`, and passed at `fc7f117`.
- **After two power cuts of four, no write was acknowledged for 40 s.** The load average was about 800, and the disks were loop devices. Before any fault, the median put had already met the client's timeout of 5 s, so those servers were not sound.
  After the first cut there was a leader within 10 s. The same seed was run once more to test that explanation, at a load of 160: the median put took 30 ms, and writes resumed after 5.9 to 6.3 s. Nothing was lost in either run.
- **One report is unexplained.** In a trial of `pause_majorities` on an earlier build, seven reads of one value of 2 MB ended after 8 s with no complete answer, instead of 503. They may have been downloads that were cut short; the drill now notes that.
  Three more runs did not show it, nor did 48 other such values.

A promise that a known issue breaks counts as broken, though these runs did not provoke it.

| verdict | count | promises |
|---|---|---|
| held | 123 | all others, some [only in part](../../tests/blackbox/PROMISES.md#how-the-black-box-checker-tests-them): O13 without an undecided replay, P14 without `--fenced`, U6 without branches, F5 without a full spool |
| **broken** | 6 | B5 K2, for [long keys with four down](../bugs/availability/long-keys-with-four-down.md); B6 A3, for [a large tail on slow links](../bugs/availability/large-tail-slows-failover.md); R4, for [a mirror whose state goes back too](../bugs/backups/mirror-trusts-old-state.md); X7, for the two [known issues](../../docs/known-issues.md) that bring back revoked keys |
| not checked | 32 | D13 D14 D15 D16 D17 C10 C11 O7 A7 A10 S4 S10 S11 S12 S14 X5 X14 X15 X19 P6 P7 P11 P17 R5 U5 U7 E4 I1 I2 I3 I4 I5. The second recorder, the mixer and the checks by hand were not repeated. No drill resumes a voter in under 2 s, which is what D14 is about. |

## The check of `e6070d5`

Seeds 13101 (25 servers) and 13103 (3) were interrupted before their read-back. The checker exited with 1 on both partial records, which were deleted before anybody had read why. They must be run again.
Two short runs with other seeds were completed, with kills and pauses only: 13225 on 25 servers with 12 down (53,099 requests), and 1323 on 3 (54,938). Neither had a violation.

## The check of `187fbd4`

**Any interrupted record made the checker exit with 1,** for "the log could not be read back to its end". Copies of both seeds' records, taken in mid-run, gave that violation and no other.
Whether the deleted ones had more cannot be known, since a seed fixes the choices and not the timing. A record now notes its end. Without that note, `check` says that it is incomplete, and exits with 3 unless it finds a real violation.

All runs had their data on tmpfs, and shared 8 cores of a machine with a load of 50 to 120.

| run | requests | result |
|---|---|---|
| seed 13101, 25 servers, `--openings 0` | 141,987 | No violation. It dealt only three faults in its time, and had 12 simply down only for the last reading. |
| seed 13101, 25 servers, 12 down and then 12 others | 47,762 | No violation. |
| seed 13103, 3 servers, with the aimed faults | 857,502 | No violation. |
| `quick`, seeds 1 and 2 | 159,140 and 115,493 | No violation. |
| `peak`, seed 13101, 25 servers, 45 MB/s of video | 49,938 | **`survives` was violated twice.** It was stopped in its third fault for lack of time, so nothing that needs the final log was judged. It must be run again. |

**The violations of `peak`.** Thirteen servers had started cold, and served after 8 s. With the video and the recorded load, each stored 13 times, the cores were far overloaded, and servers kept missing each other's pings.
About 23 s after the start, two voters logged "this voter has been out of contact, and recovers as after a restart". They took 16 s to take part again, "going on without" the 12 dead ones.
Some 50 writes were committed in 20 s. So a read of the log was refused after the 20 s, and the probe's 40 s were over when one value got `SlowDown`; that value was not read afterwards.
A starved server counts as faulty, so this may be beyond the bound. But the load itself starved them, and at a bare majority a hiccup then costs a whole recovery. That is not fixed, and has no test.

**Load at a high rate** comes from `bench live` in a bucket of its own. It reports only at its end, so it runs in rounds. Its lines of the log are compared between servers, but need no request in the record.

**The first `quick` took 5 min 36 s.** About 90 s of that was the judging, which built a whole value of up to 16 MiB for each range that was read. It now builds only the range. And `quick` no longer deals `strike_during_small_writes`, which took 40 s. Together that made it 3 min 59 s, beside another run.

## The check of `336eed51`

All runs had their data on tmpfs, on a machine with a load of 125 to 280. Each reached its end. None found a lost write or a wrong answer.

| run | requests | result |
|---|---|---|
| `quick`, seed 14102, 25 servers on 6 cores, 10 MB/s of video, 12 down three times, and leaders killed | 54,119 | **`survives` was violated 550 times, and `slow_downloads` twice.** |
| the same on 16 cores, afterwards | 86,763 | No violation. |
| `peak`, seed 14101, 25 servers on 16 cores, 450 MB/s offered, leaders killed, and 13 and then 12 paused | 35,440, beside 14,439 segments | No violation. `survives` was not exercised. |
| `read_while_writing` | 482, beside 1,196 provisional answers | No violation. |
| `redundant_encoders` | 470, beside 2,266 reloads and 4,104 writes | No violation. |

**The violations are open.** On 6 cores the servers kept missing each other's pings. They answered almost nothing for 100 s, of which the first 30 had no fault. With 12 down, each such lapse cost the majority.
Two downloads were cut short, with the right bytes, at a server that had lost contact with the rest. The run on 16 cores shows that this depends on the processors, not that it is mended.
It is not new: `16c6663`, `187fbd4` and this build all lost contact under that load on 5 cores with no fault, in one run of about 30 s each.

**`peak` never held its rate.** Its best round stored 189 MB/s. It answered almost nothing from the pause of 13 until over 20 s after the last restart, a minute in all.
Rounds that were started during an outage began together, so up to three times the rate was offered for a while. The check is still to be made on an idle machine.

## The check of `1d5677d7`

The list gained 22 promises. The checker gained clients of versions, locks, tags, a quota and the log's filters, with six checks; `--grow`; and two drills.
All runs had their data on tmpfs, and shared their cores with the whole test suite, at a load of 50 to 360. None found a lost write, a lost version or a wrong answer.

| seed | servers | cores | faults | requests | versions read at the end |
|---|---|---|---|---|---|
| 15003 | 3 | 3 | those of `quick`, and a rolling restart | 67,182 | 774 |
| 15005 | 5, with no caches | 3 | an old disk, interrupted snapshots, kills, pauses, no majority, 2 of 3 holders wiped, a rolling restart, rot | 71,852 | 874 |
| 15009 | 3, then 5, then 9 | 3 | a crash in each move and each drain, once of all; 4 down and then 4 others; rot | 83,356 | 1,200 |
| 15025 | 25 | 12 | 12 down and then 12 others, leaders killed, 12 of 13 holders wiped, rot | 24,652 | 253 |
| 15026, `peak` | 25, at 282 MB/s | 12 | 12 down and then 12 others, leaders killed and paused, rot | 20,221, beside 23,977 segments | 119 |
| 15100, the two drills | 5 | 3 | wrong clocks; power cuts | 41,106 | 825 |

**[Changes of locks and tags did not tell their positions](../bugs/wrong-answers/lock-and-tag-changes-hide-position.md)** (M1). That was the only violation that the checker reported, in each of the first five runs. The drills ran on a build with the fix, and passed.

**`peak` missed A3, and `survives` did not notice.** After 12 servers had been swapped for 12 others, there was a leader in 6 s, and puts were acknowledged from 8 to 10 s. Then none was until 26 s, and the first GET succeeded at 27 s.
At 16 s and 18 s two of the 13 briefly stopped answering, and there was no leader for 8 s. They were probably starved, as in the last two checks. That is still open.
`survives` counts refusals and not timeouts, and its 20 s begin only with its probe, 7 s after the fault. The generator gave up 52,337 requests, and its best round stored 245 MB/s. Rounds again overlapped after the outage, so more than the rate was offered for a while.

Not exercised:

- **The promise about disk.** No run kept over 0.5 GB. Four settled at 1.65 to 2.03 times their data. `peak` settled at 4.3 times its 177 MB, with 137,000 lines in the log.
- Mixed releases and `cluster upgrade`; a rolling restart of more than five servers; old or empty disks during a move.
- Drives, most of the aimed faults, and the other drills. So backups, the mirror, the front and `cluster recover` were not checked, with versions or without.
- What [the list](../../tests/blackbox/PROMISES.md#how-the-black-box-checker-tests-them) names as not checked, such as suspended versioning, rewinding, and quotas on versions and uploads.

## Again, after the last fixes

Three of those runs were repeated side by side, on the servers of `6e918a74`. No check was violated.

| servers | faults | seed | requests |
|---|---|---|---|
| 25 | the leader killed; 12 down, and then 12 others; one holder left | 17201 | 45,555 |
| 3, growing to 5 and 9 | half down, and then the others; no majority | 17202 | 101,300 |
| 5 | a rolling restart; the leader paused; half down, and then the others | 17203 | 71,808 |

The first ended with status 2, because it never exercised `log_filters`. The run at the highest rate was not repeated.
The simulator passed 7,000 new seeds, from 13,000,000. The aim is 50,000.

## Attacks on `da1dde4c`

Throw-away scripts drove real clusters of 3 and 5 with boto3, curl, ffmpeg, the AWS CLI and rclone, on six shared cores. None lost or altered an acknowledged value, or removed a locked version.

| what was tried | what held | what did not |
|---|---|---|
| Random requests against a model, on 14 odd keys in plain, versioned, suspended and locked buckets: puts, uploads, copies, conditions, deletes, tags, holds and paged listings; 8 seeds | Reads, listings, refusals and each bucket's usage. | [Ids, while versioning changes.](../bugs/backups/write-tells-wrong-version-id.md) |
| Backups of those histories, restored into new clusters, after a prune, twice, with some 20 kills of the command, and with the leader killed and frozen | Every version, header, checksum and lock. | [A killed restore leaves unfinished uploads,](../bugs/backups/killed-restore-leaves-uploads.md) which is open. |
| The same onto old disks, onto a cluster that had gone on, and after a move, a drain and `cluster recover` | The bytes. | [Tags and locks that had changed.](../bugs/backups/restore-mistakes-changed-versions.md) |
| Rewinds of those histories | Those that exited with 0 were right. | [Three faults.](../bugs/backups/rewind-gives-up.md) |
| HAProxy and nginx with `--front`: 90 uploads, their viewers and three ffmpegs, for each of a killed leader, a frozen leader, a stopped front and a frozen front | No cut upload was stored, and no viewer ended cleanly with other bytes. | [nginx with a stopped front.](../bugs/live-video/nginx-loses-segments-without-its-front.md) |
| 20 forms of POST and PUT, through a server, a front and both balancers | All four answered alike, except that `curl --anyauth` is challenged only by nginx. | |
| Two lanes, on three cores, with 434,000 writes, bulk deletes, a quota, and random pauses for 50 s | No voter stuck. The logs were equal, and the quota was met exactly. | |
| Streams on two sets: 500 viewers, 13 ranges, markers, rivals, a quota; 20 blocking reloads; redundant inputs with versions and after a restore | All. | [The first upload after the command.](../bugs/live-video/new-mode-misses-first-upload.md) |
| 10,000 buckets, each with a key, a policy, CORS and eight rules | They fit. | [Their restore.](../bugs/backups/restore-creates-buckets-in-turn.md) |

**ffmpeg with `-http_persistent` still loses segments through both balancers,** as [their page](../../docs/load-balancers.md) says, when a frozen front holds its writes until it has exited.
In one run through HAProxy it stored 3 objects of 10 under each of the four faults. Three further runs, and 24 more encoders, showed that only with the frozen front. The first run had no log, so its cause is unknown.

After the fixes, those scripts showed only what is named here as open or left. So did three lanes, with 483,000 writes. The model also held while servers were changed between `da1dde4c` and the new build, in both directions.
Four clusters were killed amid puts, holds, tags and removals, and recovered from their leaders: every acknowledged change was there, under its old id.

Left as they are: `bucket rewind B/ch1` covers `ch10/`, unlike `rm -r`. And a cluster that holds only a restored head takes a later one only with `--overwrite --delete-extra`.

## A second reading of those fixes

| what was tried | result |
|---|---|
| Mending as nobody, with a token, a key that may write, and admins of single buckets; with other, shorter and longer bytes; with odd keys, parts and positions | All were refused. |
| A restore of 535 lost versions, some locked, in parts or from before versioning, through one new server beside two of `da1dde4c` | Each server then gave the same bytes, ids and locks as before. |
| `lost` in that cluster, changing the release after the first page | It missed nothing, and listed a page twice. If the release changes with every page, as a balancer may do during an upgrade, it does not end. The changelog says so. |
| 5,503 puts and deletes on two sets, while versioning changed 100 times | Each was listed under the id in its answer. [Repeats and changes of tags](../bugs/backups/write-tells-wrong-version-id.md) were mended. |
| Restores after `cluster recover`, with suspended versioning, killed at four points | [Old versions stayed current.](../bugs/backups/resumed-restore-keeps-old-version.md) After the fix, three seeds gave the right current values. One left up to two redundant versions. |
| A running backup and mirror, while both clusters restarted on other ports | Both followed. |
| `health_checks_fail_before_the_port_closes`, with the front's notice taken out | It failed, as it should. |

## The check of `424f8dcf`

**The manual had just been cut by 40%,** so five of its pages were compared with their text at `da1dde4c`: the guarantees, their limits, low latency, sharing, and the runbook for disasters. These were put right:

- Three paraphrases promised more than holds. An `Idempotency-Key` seemed to cover any write, and not only appends. A closed range of provisional bytes seemed linearizable. And no client could "take the last" of any limit.
- Some promises had gone: that none rests on one clock, that deleting a missing key takes a position, that a set's survivors pass new values on, that a restart never goes below a known commit, and that a stream's end is published after the other encoder's death.
- The recovery had lost steps and warnings: an empty replacement counts as a voter to fence, a server that loses its disk after the plan starts on an empty one, and `give-up` may free the last bytes of acknowledged values.

The list gained O17, M10, S22, P22, U11, U12 and W14, which the checker does not test. **`survives` now counts silence:** with F dead, no 20 s may pass without a GET and a PUT that succeed, counting from the fault.

Each run was made once, with a release build, its data on tmpfs and 16 cores. The first three shared those with the test suite and other work, at a load of 50 to 220. **None had a violation.**
`peak` exited with 0. The others were dealt only some of the faults, and so exited with 2.

| seed | servers | faults | requests | disk for live bytes |
|---|---|---|---|---|
| 19303 | 3 sets of 5, with no caches | 2 of 3 holders wiped, old disks, interrupted snapshots, rot, no majority, all killed, a set down, a set added and drained | 330,415 | 1.88 times 3.1 GB |
| 19325 | 25 | 12 down and then 12 others, 12 of 13 holders wiped, 12 old disks, 12 paused, leaders killed, 13 down | 175,408 | 2.03 times 3.3 GB |
| 19326, `peak` | 25, at 168 MB/s | 12 down and then 12 others, 12 of 13 holders wiped, leaders killed and paused, 13 paused, a damaged cold start, rot | 152,847, beside 48,263 segments | 2.30 times 2.7 GB |
| 19304 | 25 | 4 down throughout | 104,900 | 2.36 times 2.9 GB |
| 19305 | 5 | the three faults of archives and snapshots, and the four restarts of `comes_back` | 124,691 | too little to judge |

`disk` and `log_filters` were exercised in all three runs of 25. In seed 19303 the rot came early, so most later faults struck the same six servers.

**The bare majority that answered no read for 27 s did not recur.** After 12 were swapped for 12 others at the peak, the first GET succeeded at 7.3 s and the first PUT at 7.9 s, and no later gap was as long. Without video they took 6.0 and 6.2 s.
But that is one run, and 168 MB/s was all that those crowded cores held, against 282 last time. The 13 could not carry it: their rounds stored 3 to 67 MB/s, and the generator gave up 39,955 requests in the whole run.
All 13 had answered a GET by 14.5 s. One shed the recorded puts with `SlowDown` until 20.9 s, though it took deletes from 9.1 s.

Not exercised:

- All drills. So there was no power cut, wrong clock or full disk, and no backup, mirror, front, streamed or redundant prefix, or `cluster recover`.
- Drives, rolling restarts, replaced machines, moved voters, mixed releases, `small_writes`, and seven of the fifteen aimed faults.
- What [the list](../../tests/blackbox/PROMISES.md#how-the-black-box-checker-tests-them) names as not checked.

## The check of `3a91c1b5`, after the last fixes

Each run was made once, as above, and began at a load of 20 to 40. Neither had a violation, but **`peak` did not reach its end, so it is no pass** (status 3). The other run exited with 2.

| seed | servers | faults | requests | disk for live bytes |
|---|---|---|---|---|
| 20125 | 25 | 12 down and then 12 others, 12 of 13 holders wiped, 12 paused, leaders killed, six voters back from the archive under a new leader | 121,195 | 2.03 times 2.9 GB |
| 20126, `peak` | 25, at 282 MB/s | 12 down and then 12 others, 12 of 13 holders wiped, leaders killed and paused, 13 paused, a cold start with 12 old disks, rot | 136,304, beside 79,929 segments | 2.32 times 2.6 GB |

`peak` was stopped for lack of time, during its last reading, from 13 servers started cold. It had dealt all its faults, and read back the log and every live value with all servers up.
It did not finish that last reading, so `versions` and `locks` count as not exercised, and it never wiped 13 disks. Seed 20125 did all of that.

After the swap of 12 at the peak, the first GET and PUT succeeded at 9.4 s, and all 13 had served both by 19.1 s. That is close to A3's 20 s. Without video it took 5.9 s.
Thirteen servers could not carry the rate: most of their rounds stored 15 to 61 MB/s, and one that ended after the pause of 13 and the next kill of 12 stored nothing. The generator gave up 130,563 requests.

Not exercised on this commit: several sets, four down, the aimed faults other than `outlast_the_log_in_memory`, and all that the check before it left out.

The simulator ran 24,000 new seeds of `3a91c1b5`, from 14,000,000, and none failed.
