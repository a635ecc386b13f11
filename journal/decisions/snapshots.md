# Snapshots as table files

**What holds now.** A voter that the log no longer reaches copies the table files of a follower's last checkpoint, verifies
them, installs them with one change of its manifest, and replays the log from there. The copy survives
elections, and restarts of either side. A source that is lost for good costs what had been copied from it.
[The last section](../../docs/design/catching-up.md#a-snapshot) has the steps.

**Problem.** A snapshot was every row of the index, pulled from the leader a page at a time. Any election, timeout or restart began
it again, and the leader had to keep all the log since its start in memory. After a pause of 8 s under load, one voter installed seven
snapshots in a row and never caught up.

## The options

| | for | against |
|---|---|---|
| Rows from a pinned view, resumed at the last key | Small change; the copy has no garbage | The source merges and the receiver rebuilds every row. A view does not survive the source's restart, and pins replaced tables for the whole copy. |
| **Table files, in passes** | The source only reads files. Finished tables stay useful with any later checkpoint of the same source. | Garbage is copied too. Voters compact independently, so no other source has the same tables. |
| The same tables on every voter | Any source could continue a copy, and several could share it | Checkpoints and compactions would have to be ordered in the log, so the slowest disk would set everyone's pace. |
| Comparing ranges of rows with a new source by their hashes | A change of source would send only what differs | Both sides read and hash every row that was copied, which is the work that limits a copy now. It saves only bytes on the link. |

Only the second was built. The others were judged by argument.

**A source that falls silent** is waited for as long as it would take to copy its tables again, between 5 s and 15 minutes. A restart
is then free, and waiting costs at most as much as starting afresh does.

**The receiver checks every row,** as it did before, because a row that cannot be decoded would stop it at every later start. That is
most of its work: about 0.2 s of CPU for each million keys, on up to four threads.

**A full disk** makes the receiver drop its copies, since its Raft log and its shares need the room more. It fetches nothing
further until the whole checkpoint fits.

## The runs

`benchmarks/snapshot`, on tmpfs and loopback, under 10,000 mutations/s unless stated. The machine was shared with several builds, at a load of 60 to 190 on its
32 cores, so counts are reliable and times are not. Every run installed one snapshot, and no request failed or was answered wrongly.
[The raw runs](../../benchmarks/results/snapshot.jsonl) have the rest.

| keys, on three voters | index, MiB | votes after, s | bytes copied / index | receiver's CPU, s | its peak memory, MiB |
|---|---|---|---|---|---|
| 10^6 | 12 | 1.3 | 1.00 | 0.6 | 87 |
| 10^7 | 104 | 3.3 | 1.00 | 2.3 | 105 |
| 10^8 | 1,018 | 17.4 | 1.00 | 20.3 | 100 |

These have five voters and 4 x 10^7 keys, which took 640 MiB in the format of tables at the time. The p99 is that of puts, as the median and the worst of its seconds.

| killed halfway | votes after, s | bytes copied / index | p99 before, ms | p99 meanwhile, ms |
|---|---|---|---|---|
| nobody | 6.6 | 1.02 | 14, 21 | 14, 22 |
| the leader, for 3 s | 6.3 | 1.02 | 13, 15 | 19, 64 |
| the source, for 3 s | 9.4 | 1.00 | 16, 118 | 15, 23 |
| the receiver, for 3 s | 12.3 | 1.02 | 19, 28 | 32, 113 |
| the source, for good | 22.5 | **1.54** | 17, 79 | 26, 87 |

At 70% of that machine's peak (12,000 and 21,000 mutations/s), with 210 MiB copied at 16 MiB/s, the voter was back after 15 s and 1.02 copies when
the leader was killed, and after 20 s and 1.07 copies when the source was.

[The record of those runs](../runs/scaling-runs.md#a-voter-that-falls-behind) has later runs, of up to 10^9 keys.

**Pacing showed no gain here.** With 1.2 GB of index, three runs at the default of 128 MiB/s had a median p99 of 24, 44 and 26 ms, and took 11 to 12 s.
Three without a limit had 26, 27 and 28 ms, and took 6 to 7 s. Neither a link nor a disk can be saturated in this setting. The limit stays because a real
source's link and a real receiver's disk also carry the Raft log, but its default has not been measured on either.

**The rate now follows what is spare** (`snapshot/pace.rs`). These are five voters with 25 million realistic keys, in tmpfs, under `live` at 50 MB/s, by `benchmarks/snapshot --mbit`. No request failed.

| build, and each link | MB/s copied | of the link | put p99 meanwhile, ms: the median second, and the worst |
|---|---|---|---|
| `ef3e5266`, 5 Gbit/s | 113, 120 | 19% | 52, 43; 80, 53 |
| now, 5 Gbit/s | 385, 393, 385 | 62% | 51, 42, 39; 69, 62, 175 |
| now, 10 Gbit/s | 467 | 37% | 37; 59 |

The aim of 70% was missed. These copies took 4 to 5 s, of which the first is spent rising from 128 MiB/s, so a long one should do better; none has been run, and no disk was the limit.
A rate that always rose by half in each step took 1.27 times what was spare in a unit test, since lags are heard late. It now rises by a twentieth once a lag has grown.
Several sources were not built. Their tables differ, so they would have to pin one Raft index in every pass, and cut their tables at agreed keys.

## What failed

- **Finished tables did not survive a power cut.** Their receipts and names were left for the kernel to write, on the guess that losing one only costs
  one table. The simulator lost them all, and a restarted receiver copied 1.4 to 1.7 times the index. With two more syncs for each table it copies 1.04 to 1.3 times.
  One run later reached 1.405, since a power cut took four tables that were nearly whole. Three are now fetched at once, which may slow a copy over a long link.
- **Releasing a costly pin could starve a copy.** Each release failed the four tables under way, so with large tables and a short limit none was
  ever finished. The pin now moves to the latest checkpoint, and only requests for replaced tables fail.
- **A source with one rotten table would have been used for ever,** since every pass still brought new tables from it. This was found by reading.
  Three passes that meet something unsound now end its turn. Test: `a_source_with_a_rotten_table_is_given_up`.
- **A whole pass was spent on a checkpoint that could not be installed.** While a voter waits for room the others keep less log for it, so the log had
  moved past the checkpoint just as the copy resumed. The source then compacted half of its index, which was copied twice. A pass now ends as soon as that is known.
- **A second pass could add half a copy,** only to save replaying a few seconds of log. The scenarios allow 0.4. Such a pass is now left out if it is over an eighth of the last one.
  The voter then replays more log, whose cost at full size we have not measured.
- **A copy that ended during an election was declined,** since its offer was of an old term. The next offer began a pass that fetched all that had been compacted since.
  So seeds 20 and 51 of `a_copy_goes_on_through_elections_and_the_death_of_the_leader` copied 1.44 and 1.69 times the index. That checkpoint now answers the next offer, and 160 seeds pass.
- **The receipts took room.** On the simulator's tiny disks, a copy that was 80 bytes a table larger than its original left too little for repair.

## What is left

- The list of tables is sent in pages, but both sides hold all of it, as they hold their manifests.
- One source serves the whole copy. At the least rate that is 2.2 hours for each TB, for which the other voters must keep the log.
- A source does not learn that a table which it sent was rotten. Its own scrub must find that.

The steps of this mechanism are in [the design](../../docs/design/catching-up.md#a-snapshot).
