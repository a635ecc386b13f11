# Checking every promise from outside

Three checks in a row passed while data could be lost, because they lacked the right request or fault. So [the promises](../tests/blackbox/PROMISES.md) were listed afresh and frozen, and the black-box
checker gained conditional reads and 27 [drills](../tests/blackbox/PROMISES.md#drills), by someone who wrote none of the server. This entry has what it found, with every server as its own process.
All runs were on four cores of a very busy machine, so the load was light. Builds after `678a4b7` had assertions on.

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

Two reports were faults of the stricter `survives`, which was corrected. It took for refusals three copies whose source was overwritten meanwhile, which C8 allows. And in a first run of 25 it took for refusals
62 slow downloads that got 503 within a second, since it had not recorded their code. In the run above, all 57 such answers were `SlowDown`.

## Drills

Each ran once on its final form, with 3 or 5 servers in a set. At `678a4b7` the conditional reads also got wrong 416s in every drill whose log could be read. The last column has the latest commit tried: fixes were landing meanwhile.

| drill | at `678a4b7` | later |
|---|---|---|
| `return_rotten_drives` | values lost | held at `eb935fc` |
| `move_files_between_drives` | values lost | held at `eb935fc` |
| `retire_unreadable_drives` | values lost | held at `eb935fc` |
| `hang_drives` | no write for 40 s after a restart | held at `eb935fc` |
| `replace_segments` | values lost | held at `eb935fc` |
| `replace_raft_logs` | writes lost, positions given twice | held at `eb935fc` |
| `mount_shares_late` | values lost | held at `06e3c08` |
| `miscode_shares` | wrong bytes in ranges, then values lost | held at `06e3c08` |
| `cut_the_power` | held | held at `eb935fc` |
| `restore_a_copy_and_start_late` | the history diverged | **broken** at `06e3c08` |
| `resume_a_voter` | the history diverged | held at `06e3c08` |
| `resume_a_holder` | values lost | held at `06e3c08` |
| `replace_a_running_machine` | `--wait-up` returned at once, and the majority was lost | held at `a892c49` |
| `destroy_disks_once_up` | held | held at `eb935fc` |
| `hang_a_server` | the wiped server was not up in 60 s | **broken** at `a892c49` |
| `ask_what_may_stop` | yes beside a stopping server; a broken link was not counted | held at `a892c49` |
| `set_clocks_wrong` | early expiry; 304 after an overwrite | held at `2dfe742` |
| `repair_behind_paced_links` | not repaired in 60 s | **broken** at `a892c49` |
| `upload_slowly_into_another_set` | 26 of 30 refused | **broken** at `a892c49` |
| `drain_beside_a_cut` | the drain did not end | **broken** at `a892c49` |
| `write_through_haproxy` | writes happened twice | held at `2dfe742` |
| `write_through_nginx` | writes happened twice | held at `2dfe742` |
| `mirror_under_faults` | it never caught up | held at `eb935fc` |
| `mirror_a_new_source` | the copy was emptied | held at `eb935fc` |
| `recover_from_one_voter` | an intact value lost; the copy overwritten | held at `06e3c08` |
| `start_a_copy_of_the_cluster` | the original diverged | held at `a892c49` |
| `lose_too_many_drives` | 12 readable values listed as lost | held at `06e3c08` |

## Excuses that were removed

- A server that had ever been given rot could stop as often as it liked, even by a panic, and so could one whose own log blamed its shares. Now each harm in the checker's record excuses one orderly exit.
- Only a probe's last attempt in 40 s was judged. Now none may be refused after 20 s, and with F dead a server that has taken a write may refuse nothing more.
- Any cut download passed. Now it needs a later write to its key, or a fault.
- Refusing every slow upload passed. Now those that are sent again, with all servers up, must be acknowledged.

## Each promise

*Held* means that these runs had evidence for it and no violation, which for some is only a part of the promise. The promises about disk need gigabytes, and these runs were too small.

At `678a4b7`:

| verdict | count | promises |
|---|---|---|
| held | 68 | B4 B6 B8 D1 D2 D7 D8 D9 D11 C2 C3 C4 C5 C7 C8 C9 C10 C11 C12 O2 O4 O5 O6 O7 O8 O9 O10 A1 A2 A4 A7 A9 K5 M2 M4 M5 M6 M7 S1 S4 S5 S6 S7 S8 S9 S10 S11 S12 X1 X3 X4 X5 X6 X7 X9 X10 X14 P2 P9 P13 R1 R3 E1 E3 E4 T6 T7 T8 |
| **broken** | 31 | B1 B2 B3 B7 B9 B10 D3 D4 D5 D10 D12 C1 C6 O1 O3 A3 M1 M3 S2 S3 P1 P3 P5 P8 R2 R4 E2 T1 T2 T3 T5 |
| not checked | 34 | B5 D6 D13 O11 O12 A5 A6 A8 K1 K2 K3 K4 S13 S14 X2 X8 X11 X12 X13 X15 X16 P4 P6 P7 P10 P11 P12 T4 I1 I2 I3 I4 I5 I6 |

By the latest commit on which each check ran, which is no verdict on any one build:

| verdict | count | promises |
|---|---|---|
| held | 87 | B4 B6 B8 B9 D1 D2 D5 D7 D8 D9 D10 D11 D12 C2 C3 C4 C5 C6 C7 C8 C9 C10 C11 C12 O2 O3 O4 O5 O6 O7 O8 O9 O10 A1 A2 A4 A7 A9 K5 M2 M3 M4 M5 M6 M7 S1 S2 S3 S4 S5 S6 S7 S8 S9 S10 S11 S12 X1 X3 X4 X5 X6 X7 X9 X10 X14 P1 P2 P5 P8 P9 P13 R1 R2 R3 R4 E1 E2 E3 E4 T1 T2 T3 T5 T6 T7 T8 |
| **broken** | 12 | B1 B2 B3 B7 B10 D3 D4 C1 O1 A3 M1 P3 |
| not checked | 34 | B5 D6 D13 O11 O12 A5 A6 A8 K1 K2 K3 K4 S13 S14 X2 X8 X11 X12 X13 X15 X16 P4 P6 P7 P10 P11 P12 T4 I1 I2 I3 I4 I5 I6 |
