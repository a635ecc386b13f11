# A suite that keeps the machine busy

**What holds now.** `scripts/test` runs its jobs side by side. All tests that run in real time share one queue under cargo-nextest, weighted by their servers and their measured load.
The simulator, the model checker and lint use the cores that those leave idle. [CONTRIBUTING.md](../../CONTRIBUTING.md#run-the-whole-suite) has the commands.

## The problem

On 32 cores the suite took 24 to 49 minutes. Eleven builds ran in turn, and then 41 test binaries, each waiting for its slowest test.
Most tests with real servers wait, and a semaphore admitted only three servers for each core.

## Where the processor time goes

These are single runs of the tests of `16c6663`, on a machine whose load average was 50 to 150. So they give processor time, which load changes least.

| job | processor seconds | |
|---|---|---|
| building the tests | 3,380 | |
| building the release | 1,690 | |
| building nextest | 300 | unoptimized |
| Clippy, and the check that the server refuses flaws | 810 | |
| 1,206 tests in real time | 6,700 | 11,700 s if run in turn; the longest took 156 s |
| 564 tests of the simulator, the core and the code | 4,310 | the longest on one thread needs 210 s |
| building the tests of flaws | 1,010 | before they shared the dependencies |
| the tests of flaws | 690 | |

That is 18,900 s, or 9.8 minutes of 32 cores. The limit is therefore processor time, and not any test's waiting, so no test's waits were shortened.

## What each change saved

| change | gain |
|---|---|
| One queue, with ten slots for each core | The tests in real time took 1,233 s on 8 cores, and kept them 68% busy. |
| The simulator, the model checker and lint run at idle priority, beside that queue | They fill the other 32%. |
| No incremental builds, and no debug information for dependencies | Building the tests fell from 4,140 to 3,380 s, and left 4.6 GB less of incremental state. |
| The tests of flaws are built once, with the workspace's features | One build instead of three, in which no dependency is built again. Naming only their two packages rebuilt about 80. |
| Builds, installation and lint overlap | Not measured by itself. Each build ends in a chain of large crates that cannot fill 32 cores. |
| Long tests start first | Not measured by itself. In alphabetical order, the simulator's six costliest tests came last. |

## Weights

nextest runs each test in a process of its own, where the harness's semaphore would admit everything.

| option | verdict |
|---|---|
| Lists of heavy tests in nextest's configuration | A new or renamed test silently gets the wrong weight. |
| The size in each test's name | It renames hundreds of tests that the documents cite. |
| A semaphore of file locks | A waiting test holds a thread, its wait counts as its time, and nothing orders the queue. |
| **Ask each test** | Chosen. Started with `SHARDWRIGHT_WEIGH`, a test ends at its first site and prints its size. All 685 took 2 s. |

A test that later wants more than it declared, and over ten servers, fails and says what to add. Plain `cargo test` keeps the semaphore.

Servers alone do not tell the load: two tests of three servers took 0 and 113 processor seconds. So a table of measured costs can raise a weight, and gives the order. A stale table costs only time.

## What failed

- **Six slots for each core.** On 8 cores, the 40 tests of 25 servers then ran one at a time. Projected to 32 cores, the queue took over ten minutes.
- **Weights equal to a test's average load.** The long tests are also the busy ones, and all start first. On 32 cores, of which other work took a third, 250 of their threads were runnable at once,
  and the browser's player stalled. A test now gets twice its average, which lengthens the queue from 316 to 460 s by projection. Tests that judge promptness go last. Neither change has been measured.
- **The newest nextest,** 0.9.155, needed a crate that the registry did not have. The script pins 0.9.148.
- **nextest's own stress mode** repeats a test in turn, so 50 runs of half a minute take 25 minutes. `scripts/test stress` runs copies side by side.

## `quick`

It builds only the tests, and runs those that took under 5 s: about 1,510 of 2,290, which need 860 processor seconds.

At first it used the whole suite's build, and we projected three minutes from processor time alone. That was wrong: the crates form a chain, and `node` alone needs 60 s on one thread.
Beside the release build, rebuilding the tests took 183 to 260 s on 32 cores. So `quick` now builds the workspace's crates incrementally, at `opt-level` 1. It shares the dependencies with the whole suite.

| build | processor seconds |
|---|---|
| as the whole suite does, after any change to `core` | 2,700 to 3,300 |
| `quick`, with nothing to reuse, or after 51 files have changed | 1,420 |
| `quick`, after a constant in `core` has changed | 274 |

These are single runs on a crowded machine, where the last took 127 s. Of its 274, `cli` takes 175: it is built whole, since Rust 1.95 crashed on an incremental build of it.
By the times of the compiler's threads, its chain needs about 65 s. With the tests, that projects to two minutes on 32 idle cores. The first run after a clone takes longer.

The table of costs had also gone stale, and let in 27 newer tests. They took 470 processor seconds, and one of them 74 s on one thread.

## A full run

From a fresh clone of `f9ea86b2`, on 32 cores, the 2,013 tests took **939 s**, which misses the 15 minutes. Two other builds used up to nine of the cores for part of that time.

| job | from, s | to, s | processor seconds |
|---|---|---|---|
| installing nextest | 1 | 100 | 330 |
| the release build | 1 | 225 | 2,055 |
| building the tests | 1 | 315 | 4,090 |
| lint | 1 | 778 | 830 |
| tests in real time | 317 | 824 | 7,258 |
| the simulator and the model checker | 317 | 857 | 4,877 |
| the build with flaws, and its tests | 317 | 939 | 2,375 |

That is 680 s of all 32 cores. The build with flaws ends last: it gets only idle cores, so its longest crates compile in turn when all else has finished. Starting it beside the other builds is the next thing to try.

## Four cores, and a user who is not root

From a fresh clone of `da1dde4c`, on four cores of a machine whose other cores were overloaded, the builds took 27 minutes. The run was stopped after 77 minutes, with a third of the real-time tests done and one failure. So no whole run has been made there.

- **`a_hundred_and_one_servers_survive_the_loss_of_fifty` failed.** Its servers took 98% of the cores, and kept losing contact with each other. They send 40,000 pings a second even when idle.
  One function had 12% of the profile: each inquiry looked for its highest term again for every voter, which is a million steps in a tick. The inquiry now keeps that term.
  That was not enough, and the rest of the profile is flat. On eight shared cores the test then passed in 27 s. `16c6663` had not finished on four after 70 s either.
  Rarer pings in large sets would probably mend it, but the silence that counts as a break derives from their interval.
  **With the four cores to itself it passes,** in 36 to 66 s in four runs of four, also beside busy loops of the idle class, in which the suite's other jobs run. The suite already gives it every slot. It uses all of those cores, so slower ones may not do.
  We also tried [less work for each ping and tick](../patches/quick-suite-cheaper-pings.patch). 51 idle servers took 2.6 cores against 2.3, and 1.5 either way with 25 of them dead. That is one run each, and only the new build was incremental. Since no gain showed, it was dropped.
- **`s3fs_renames_a_file_of_40_mb`** needs `/dev/fuse`, which that machine opens only to root. For other users the suite now names it as not run, and does not count it as passed.

At `1e0637e4`, already built, the real-time tests took 77 minutes on four cores, and 1,965 of 1,966 passed. So did lint and the checker's quick run. The test of 101 servers failed again, while other programs took about a quarter of those cores.
The simulator and the model checker get only idle time, and had hardly begun when the run was stopped.

## From a fresh clone

At `3a91c1b5`, `.ci/run` took 957 s on 32 idle cores, with its installs. The test binaries were built after 323 s, and the planted flaws ended last, 150 s after everything else.

## Since the load mechanisms

At `68cfd66b` the suite took 1,353 s. Its tests used 24,800 processor seconds, where they had used 17,800, and the builds come on top. So 15 minutes of 32 cores would not hold them, whatever their order.
Nearly all of the growth is the simulator's: 13,700 s, from 7,200. It has more scenarios, and three searches for planted flaws now take 630 to 860 s each before a seed shows them. Schedules that aim at those three would save about 2,000 s.

The simulator's profile is flat. Its tests of seeds and flaws lacked mimalloc, but with it the allocator's share only fell from 16.5 to 14.1%, in one profile each.
