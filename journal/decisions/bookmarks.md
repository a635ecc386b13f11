# Knowing that a disk has not gone back

**What holds now.** A restarted voter without a leader needs answers from F+2 voters, unless a bookmark in its machine's memory matches its Raft log. `cluster go-on` ends that wait.

## The problem

[No rule can tell](../bugs/data-loss/copied-log-overrules-late-voters.md#what-no-rule-can-do) an old snapshot beside F late voters from a plain restart beside F dead ones, by the disks and the messages alone.
We had [put the 20 s first](overruled-voters.md), and so [lost a write](../bugs/backups/old-snapshot-and-late-voter.md). A delay is allowed, and a wrong answer is not.

## The options

| | why not |
|---|---|
| A longer deadline | A voter can always be later. |
| `wait_for_all_voters` by default | One dead server of 25 would keep the rest down after a power cut. |
| F+2 answers after every restart | With F down, a crash of one process would stop the cluster. |
| A record on another disk | A snapshot of the machine takes that back too. |
| **F+2 answers, unless the memory vouches for the disk** | Chosen. Any F+2 voters include two of each majority, so one old disk hides nothing. |

The bookmark is a small file in `/dev/shm`: the incarnation, and the number of the log's commits. It is written after each sync, before anybody is told of it.

- A log that does not match removes the bookmark. Otherwise an old log would grow to fit it, by entering terms, and be trusted at its second restart.
- A log that is more than one commit ahead does not match either, since each copy of a disk counts its own commits.
- It is set again once the voter has caught up. `format` in a new cluster's own directory, [`cluster up`](../bugs/availability/up-leaves-no-bookmark.md), `cluster recover` and a ready heir set it too, so that a new majority starts by itself.
- A voter that runs without its disk gives no answer, since that disk may only be late to mount.

The command does not go over the network, because without a leader no server knows whether a key has been revoked. It leaves a file that the running voter [replaces with its answer](../bugs/availability/go-on-is-thrown-away.md). A voter removes one that it finds at its start, which may have come with the snapshot.

## Cost, and what is left

Each commit of the log makes four more system calls, on a file in memory. A bare majority waits for an operator if one of its machines has booted, or one of its containers is new. `trust_disks_after_boot` keeps the old bound.
Two old disks, or a machine that goes back with its memory, are beyond this rule.

## The first start after an upgrade

The last release keeps no bookmark, so a voter's first start with this one counts as a boot. With fewer than F others down it has a leader, and nobody notices. With F down, stopping it has stopped the cluster, which is why `may-stop` refuses, and it then needs `cluster go-on`.
We looked for other evidence, and found none that is safe:

| evidence | why not |
|---|---|
| The log was last written after the machine booted. | So was a snapshot that is put back without a boot. |
| The running voters saw it until it stopped. | They may have been cut off instead, while it went on with the absent ones. Nor can the last release report that. |
| The log was last written after its disk was mounted. | That would do, but Linux does not tell a confined process when a disk was mounted. |

## Tests

The model has `a_disk_that_nothing_vouches_for_loses_no_write_however_late_the_holder_is`, and the simulator has `scenarios/boots.rs`. All its random runs and scenarios, and the black-box drills, have the default, and an operator who follows the runbook.
At first most had `trust_disks_after_boot`, so they tested a setting that users do not have. But the default hides flaws in the 5 s wait of a bare majority, so the scenarios of old disks, and 170 random seeds, also run with the setting.
The tests that make forks on real servers still use it.
