# Tests that fail only for a reason

**What holds now.** Tests wait for facts, and draw their randomness from one printed seed. A new or changed test must pass [`scripts/test stress`](../../CONTRIBUTING.md#stress-a-test).
An expected failure accepts only its own symptom. No test is retried.

## The problem

CI failed by chance in two runs of five. With 600 tests, that takes only one failure in 1,200 runs of each. Of eleven earlier faults of tests, six assumed a state that they had not observed.
The harness now has waits for the states that were assumed: `logged`, `halted`, `room_measured` and `printed`. Where it runs as root, each test also has a network namespace of its own.

## The sleeps

All 76 in `tests/cluster` were read. Nearly all pace a load, make a fault last, let a promised time pass, or give a bug the time to show.
These assume a state instead:

| where | what it assumes | now |
|---|---|---|
| `buckets.rs` | a paused server has stopped | Removed: `pause` waits for that. |
| `lost_shares.rs` | the gateway has counted the acknowledgements | Kept, since nothing shows it. |
| `clocks.rs` | a ping has brought a clock's reading | The same. |
| `failing_disks.rs` | the voters have asked to rejoin | The same. |
| `recovery/forks.rs` | a subscriber has saved its latest history | The same. |
| `security/keys.rs` | a paused server's questions have been answered | The same. |

Two checks that looked for a line in a server's log just once now wait for it.

## What had been loosened

| allowance | now |
|---|---|
| Three timeouts of an honest client in an attack, if the disk had stalled | Gone. Other tests stalled that disk, so these servers have syncs that take a steady 2 ms. They show nothing about a real disk. |
| Four tests of admission skipped their syncs | They have those steady syncs. |
| A snapshot's source could be given up if its restart took over 3 s | Gone. A receiver waits for as long as copying again would take, so the second half of the copy has an eighth of the rate. Only the simulator now tests the least wait, of 5 s. |
| Reads through a bare majority began again after a refusal | Each must first be answered at one attempt with all five servers up. With three the allowance stays: a server rightly refuses after 850 ms without a majority. |
| Flaws with an aimed schedule were not sought by the usual mix of faults | They are, with `SHARDWRIGHT_LONG=1`. That has not been run to its end. |

Both tests of snapshots passed 8 of 8 runs under stress. The benchmark's repeated runs, and the further seeds for rare faults, are as they were.

## Found by starving the suite

- **`a_put_is_not_acknowledged_after_fifteen_of_25_have_lost_its_first_pack`** waited for a share on every server. One had started late, called itself slow, and was rightly sent none.
  The test now allows for the three that a set of 25 may spare, and harms fifteen that have a share.
- **`stalled_downloads_keep_nobody_waiting_and_then_get_every_byte` is not mended.** It got `SlowDown` in 1 of 8 runs under stress, and in 2 of 12 with six copies to a core.
  In nearly all failed runs a server had also been silent for over a second. We blamed the queue's limit of 250 ms, but with 5 s it failed in 4 of 36.
  That leaves the fixed wait of 1 s for memory, which fetches hold while they are under way.
- **`files_that_vanish_from_every_server_are_taken_back_when_they_return`** once never saw all five servers recovering together. It passed 8 of 8 runs under stress, and the cause is unknown.

## Second readings

Somebody who had not made these changes compared each test with its former self.

| change | verdict |
|---|---|
| The late voter's log stalls at an entry, not at a moment | As strict. Both assertions about its position are kept, and the log is half as long again. |
| The bucket that Prometheus watches has a quota and an upload | Stricter. Two more metrics must appear, and no check was removed. |
| The drill of refusals expects 400 for locks | As strict for those. But it no longer checked that `?versioning` and `?object-lock` create no bucket. **Both are back.** |
| A tail must ask for `from=6&heartbeat=2` | As strict. It still pins the position and the end of the query. |
| The end of a stream is awaited without its bound of 7 s | Stricter about the bytes and a restart, but an end after a minute would have passed. **A test without a clock now demands 5 s,** or 6 at a server that lacks the text. |
| A resumed leader may contradict itself in no run, but in 10,000 seeds and not 20,000 | The assertion is stricter, and the runs are longer. **It has 20,000 again.** |
| `live_bytes` in `bounds.rs` | The same comparison, with its type spelled out. The wait for it in `mirror/restore.rs` went with the mirror's restore. |
| `contents::decode` | As strict. The simulator also demands that a table gives its origins. |
| The slow failover is sought in 100 seeds, not 20 | Stricter, with the same symptom. |

The tests in Rust draw only from the printed seed or from fixed ones, but for the choice of free ports. The black-box checker made some draws from Python's unseeded generator, which now gets `--seed` too.

## Stopping one process

We ran 38 tests with real servers, mostly those of versions, tags, quotas, growth and upgrades, twelve times each at a load average of over 100. In 399 of the runs, a server, a command or the test itself was stopped for 5 s at a random moment. None failed.
Their only sleep paces the load of the rolling upgrade.
