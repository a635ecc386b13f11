# Expiry's schedule in the index

**What holds now.** For each run of about 1,024 keys under a lifecycle rule, the index has the time at which to read that run again
(`core/src/maintenance/expiry.rs`). The record that deletes what a reading found also moves those times. The leader keeps one position for each rule in memory.

## The problem

[The first schedule](lifecycle.md#finding-what-has-expired) was a map in the leader's memory. At 10^11 keys it would have had 10^8
entries, and the search for the next due run walked through them. Each new leader began by reading every key, which at the
1.5 million a second measured below takes 18 hours.

## The options

| option | why not, or what it costs |
|---|---|
| A fixed number of runs, which grow with the bucket | With 60,000 streams and a few thousand runs, every run has something due at every midnight. All keys would be read daily. |
| A file on each voter | Every voter would have to read the keys, and a wiped one would begin again. |
| A row by time for every key | Each put and delete writes one more row, on every voter. |
| **Two rows for each run: one by key, and one by time** | One row for every 512 keys, and a record for each step of the search, even if nothing has expired. |

Only the last was built. The row by time finds the next run in one seek. The row by key lets a reading join the runs that have emptied.

## What makes it sound

A reading says that nothing left in a range ends before some time. That stays true whatever is written later, so its record may be applied twice
or late. It is false only if the keys that it found were not deleted, so the times move only if the rule stands at that place in the log.
Whatever the schedule says, each deletion is judged as before.

- **A wrong clock** used to be forgotten with its leader, and is now stored. So a run whose time is later than any reading could give now counts as due.
- **An idle rule** would have made a record for each lifetime, or two a second once its date had passed. So keys that make a single run have no rows, and
  a new leader reads those again.
- **A rule that is changed or removed** leaves its rows behind. The leader removes them from the front, 1,024 runs to a record.
- **Full voters** need rules to free room, but a new rule on 10^11 keys would add gigabytes to a reserve of one. So runs are then 256 times longer. Test: `a_new_rule_takes_little_of_the_reserve_of_full_voters`.
- **The search no longer overlaps its last record,** since each step reads the schedule that the one before it wrote.

## Measured

    benchmarks/expiry 1e6 1e7 1e8 --states DIR

Three voters on a shared 32-core machine, at a load average of 85 to 125; one run each. [The raw runs](../../benchmarks/results/expiry.jsonl).

| keys | 10^6 | 10^7 | 10^8 |
|---|---|---|---|
| the first reading, s | 1.0 | 4.9 | 65 |
| the leader's peak memory, MiB | 114 | 140 | 157 |
| keys read by the next leader in its first 5 s | 0 | 0 | 0 |
| a thousandth of the keys expires, at this many a second | 4,700 | 31,637 | 96,681 |

The last row includes up to 250 ms before the leader notices the rule, which is all of the time at the smallest size. The first schedule cleared
40,000 to 151,000 a second. We have not repeated its trial in a saturated cluster, where the overlap may be missed.
The first reading is not paced, other than by waiting for a record after every 32,768 keys.

Tests: `core/tests/state/schedule.rs`, and in the simulator `a_new_leader_carries_on_with_the_schedule_and_removes_it_with_its_rule`.

The steps of this mechanism are in [the design](../../docs/design/time.md#an-expiry).
