# Where the processor time of the shorter waits went

**What holds now.** A look at the free memory lists no group's members, tiny disk work reads no thread's clock, and the artificial delay has no thread. The loops' rules, the connections and TCP's settings are as they were, since no change to them paid.

**The question.** [The servers took 19 to 25% more](waiting-less.md) than at `f2a1a64e`. For what?

Unless it says otherwise, a run is of 25 servers and their generator on 16 processors of a Zen 5, on tmpfs, for 4 s after 4 s of warm-up. Builds and tests filled the other 16, so equal runs in turn differed by 5% in cores and by 40% in their waits.
*Side by side* means two clusters on those processors at once, each with under half the load. Two equal ones then agreed within 1% in cores, and 5% in their medians. No request failed.

## The split

These are single runs of `f2a1a64e` and `6a50a139`, with `perf` and no delay. The second build's profile was stale.

| | `live`, 350 MB/s | `mix`, 3,500 |
|---|---|---|
| cores | 11.0, 12.6 | 10.6, 12.3 |
| thousands of packets a second | 160, 187 | 177, 227 |
| packs a second | 819, 868 | 907, 1,212 |
| **the growth, in % of the first build's samples** | **11.7** | **18.8** |
| sending and receiving, in the kernel | 3.0 | 5.1 |
| tasks, RPC and the allocator | 2.5 | 3.8 |
| applying, the index and Raft | 3.2 | 3.6 |
| other system calls, mostly to list a control group's members | 1.1 | 3.4 |
| the rest | 1.9 | 2.9 |

Under `mix` the new packets are mostly those of packs, and under `live` those of rounds. Admission's permits, the line of connections and the checks before a signature did not show: HTTP and S3 took no more than before.

**We had blamed the loops, wrongly.** Side by side, a look at the sockets every 1 ms in place of 0.25 changed the cores by 0% under `live` and +2% under `mix`. Letting urgent tasks wait their turn again changed them by 0 and -1%, and lengthened the order by 15 and 29%.
The old rules together, with a look every 2.5 ms, saved 2 and 6%, for an order that was 19 and 25% longer.

## The limit

These are % of the servers' time at `6a50a139`.

| | `live` | `mix` |
|---|---|---|
| work on each byte: the cipher, MD5, checksums, coding, copies, fresh pages and files | 34 | 26 |
| TCP but for its copies, and waking and waiting | 23 | 22 |
| applying the log at each of 25 voters, the index and Raft | 12 | 12 |
| all else | 31 | 40 |

So with these algorithms a GB of `live` needs about 12 core-seconds, and takes 36. The rest follows the number of messages, packs and rounds, and those grow into whatever is spare: `live` took 10.8 cores at 200 MB/s, and 12.6 at 350.
A second of it at 350 had about 90,000 sends, 70,000 bare acknowledgements, 21,000 syncs and 40,000 calls of `statx`.

## What was kept

| change | what it gains by itself |
|---|---|
| A look at the free memory lists no group's members. A server that has borrowed memory looks 20 times a second, and the kernel sorted all the group's tasks under one lock. | Those reads were 2.3% of `mix`, and under 0.4% of `live`. A server that has a group to itself gains less. |
| Disk work whose mean is under 0.15 ms reads no thread's clock. | Those reads were 0.8% of either load, and are now under 0.45%. |
| The artificial delay is kept by a `timerfd` that the loop watches. Before, a frame woke a thread, which slept, and then woke the loop. | See below. **It makes no real network faster,** and flatters any comparison with an older build under `--delay`. |

| `live`, 200 MB/s, 2 ms apart, in turn | the thread | the timer |
|---|---|---|
| cores | 11.8, 12.2, 12.0 | 11.3, 11.4, 11.8 |
| thousands of switches a second | 77, 74, 71 | 37, 38, 39 |
| median PUT; GET, in ms | 42, 43, 53; 14, 15, 17 | 41, 40, 38; 14, 13, 13 |
| one reader of three idle servers, which takes 0.5 ms with no delay | 2.8 | 2.5 |

## What did not pay

| try | result |
|---|---|
| Reno in place of BBR, whose pacing is a timer in a request's path | Two runs in turn had a median PUT of 42 and 44 ms, against 55 and 60, and we believed them. Side by side it was 55 against 53, with 3% more cores. On loopback BBR's median socket paces at 50 GB/s. |
| Thin link-time optimization, with the same profile | Side by side, twice: 2 and 3% fewer cores under `live`, and 3 and 2% under `mix`. Its last step alone took over 8 minutes of a processor, for which the suite would wait. `CARGO_PROFILE_RELEASE_LTO=thin` gives it. |
| Each server pinned to 8, 4 or 2 processors | 1 to 2%, 3 to 5% and 7 to 8% fewer cores, in one run each. The worst p99 of `live` went from 248 ms to 266, 375 and 406. |
| Huge pages from the first touch | 12 to 13% less time in the program, and as much more in the kernel. The p99 of a PUT went from 189 to 295 ms. |
| Frames of under 200 KiB on the ordering connection | Side by side, 2 and 3% fewer cores, and an order that was 10% longer. Pings would wait behind shares. |
| The longest patience for every server, the leader too | 1 to 5% fewer cores, in two runs each, and no shorter waits. |
| Haste from a load of 15% and not 85%, on nine servers with processors to spare | 29 and 41% more cores, and the same waits. A further switch cost about 70 µs. |
| No haste at all, on five such servers | 11 to 22% fewer cores under `live` and `mix`, and medians that were 20 to 27% longer. Closed loops of 16 clients lost 7 to 14%. |

## Not built

- **Fewer bare acknowledgements.** They are a fifth of the packets on an ordering connection, since Linux sends one when a second small message is read before any has been sent back. Only leaving bytes unread in the socket prevents that.
  But a close would then become a reset, and BBR's smallest window of four packets could wait 40 ms.
- **Decrypting straight into a frame** could save about 1%, and needs memory that has not been initialized.
- **The checks after each sync,** of the file's name, the label and the bookmark, take 2 to 3% together. Each guards against a loss.

A GET of a new value waits on no timer unless its gateway is late. It is one message, one decryption and one checksum.
