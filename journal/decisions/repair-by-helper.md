# Repair through every helper, with one decoding for all

**The problem.** At `16c6663` an empty server refilled its volumes at a fifth of its link, eight at a tenth each, and every MB cost 80 seeks. The code was not at fault:

- Four volumes were in flight, on random helpers, and the window drained every 5 s. A helper takes in 12 times what it yields, so four can fill only a third of a link.
- A fragment was read in 16 steps of two seeks each.
- Each server that lacked a pack had it decoded separately.

## What was built

| part | how | rejected |
|---|---|---|
| Scheduling | The idlest helper gets the next pack, and at most two volumes. Repairs outlast their rounds. A helper without memory says `Busy`, which balances several askers with no coordination. | A larger `repair_window_bytes`, which leaves the seeks. Making young packs wait for turns on the inbound link: a prototype that did so was slower under load. |
| Whole fragments | The holder reads once, and [sends pieces](../../crates/node/src/pieces.rs) as the receiver allows them. Shares go the same way. | One frame of 5 MB, which broke the latency limit in the prototype. A cache at the holder from which pieces are pulled: no timeout suits every link, whereas a sender's task ends with its request. |
| One decoding | The helper *invites* the others, who then ask just as the first did. Each checks its own room, level and window, and the helper checks the pack again for each. | Having one server push shares to the rest. They must then wait for it, 20 s in the prototype, and it must guess their levels and room. |

Memory is bounded at each step: 144 MiB of decoded packs, 64 of shares being sent, 64 of fragments being sent, and 48 of shares being received. Parity and the coder's buffers for two volumes come on top.

## Figures

[The latest refills](../runs/main-job.md#the-last-runs-with-failures) ran on 32 cores.

`benchmarks/failures` prints them for any two builds. These are single runs of 25 servers on five cores of a crowded machine, which were the limit wherever volumes were rebuilt quickly.
Each server had only 100 to 200 MB, so the seconds before the first share weigh heavily; the rate in brackets leaves out the first and the last tenth. They are of builds shortly before the last two fixes below.

| | `16c6663` | new |
|---|---|---|
| volumes, one server, of 200 Mbit/s | 19% | 64% (100%) |
| volumes, one server, links not held | 29 MB/s | 43 to 58 MB/s |
| seeks for each MB | 81 | 2.7 |
| CPU-seconds for each GB | 116 | 66 to 70 |
| volumes, eight, links not held | 7 MB/s each, 14.9 bytes sent for each | 12 to 13 MB/s, 6.4 to 6.9 |
| peak memory then | 261 MiB | 421 MiB |
| young packs, one server, of 100 Mbit/s | 87% (97%) | 78% (100%) |
| the same under load; the worst p99 | 66% (74%); 770 ms | 79% (87%); 852 ms |
| young packs, eight | 13%, 14.4 bytes sent for each | 61% (70%), 2.9 |

The seeks are the gain of whole fragments, the bytes sent that of one decoding, and the rest that of scheduling.

### Longer runs, and a profile

The first share cannot come before its helper has taken in a whole volume, which takes as long as 13 shares. Here it took two to four times that, and a profile showed why: 60% of a short refill's CPU time was the kernel's clearing of
[pages that the virtual machine had never touched](cold-memory.md), as 24 helpers each grew by 300 MB. Both costs are paid once, so the scheduling was left alone. These are single runs on six cores.

| | the whole | without the first and last tenth |
|---|---|---|
| 970 MB for one server, of 200 Mbit/s | 72% | 94% |
| the same for eight | 52% | 64%, 2.6 bytes sent for each |
| one under load, with the cores full | 58% | 61% |
| 650 MB for one server, links not held | 73 MB/s, 70 CPU-seconds for each GB | 156 MB/s, 36 |
| the same for eight | 33 MB/s each, 21 | 47 MB/s, 16 |
| 160 MB for one drive | 51 MB/s | too short to tell |
| 32 MB for one drive, by `benchmarks/failures drives --case drive --mib 1500` | 31 MB/s, 78 CPU-seconds for each GB, 2.8 seeks for each MB | 92 MB/s |
| the same with `16c6663` | 14 MB/s, 179, 88 | 49 MB/s |

**Under load the clients' worst p99 rose from 0.5 to 6 s,** though no request failed. [The next section](#where-cores-are-scarce) has the cause.

A zone that had missed a minute of 8.8 MB/s caught up in 7.1 s, with the cores full. Through a rolling restart of all 25 at 15 MB/s no request failed. The put p99 was 700 ms, and the log shows one election that no restart explains.
At 40 MB/s, with compilers on the same cores, 592 and 1,851 requests failed.

## Where cores are scarce

One server's volumes were refilled behind 200 Mbit/s, beside `live` at 17.6 MB/s, whose limit there is 1,250 ms. `benchmarks/failures refill --case loaded` is that run.
On six cores at a raised priority, the refill had 52% of the link, or 66% without its first and last tenth, and the worst p99 was 979 ms. On three cores, `da1dde4c` had a p99 of 13 s.

Reads took seconds, while deletes took 250 ms and pings 20. So the wait was in the link queues. They release 4 ms of bytes at a time, so with late timers a link carries far less than its rate: about 10 MB/s of 24, by the bytes moved.
Repair kept its half of that, and the clients' half was less than they offered.

Now the queue counts the time for which the link stood idle while bytes waited, and takes it from repair's half, down to its usual tenth. A link that is really full is divided as before.
Each pair of rows ran twice in turn, on one cluster on three cores of a crowded machine. Each server had only 200 MB.

| | worst p99, s | the refill, % of the link |
|---|---|---|
| as it was | 9.7, 13.4 | 29, 28 |
| [a window that shrinks as pings are delayed](../patches/repair-by-ping-delay.patch), not kept | 15.8, 5.4 | 29, 31 |
| as it was, later | 17.7, 11.6 | 22, 27 |
| **lost time is taken from repair** | 5.2, 1.8 | 29, 34 |

So three cores still miss the limit. We had guessed that pings would show a lack of cores, and built on that before looking at them.

### A rolling restart

25 servers on three cores carried `live` at 40 or 45 MB/s, which nearly fills them, while they were restarted in turn. Three runs of five failed no request, and the others 1 and 235; the last had the window that was not kept.
Their logs show no unplanned election during the failures. In the worse one, clients gave up 1,926 attempts after a second and sent them again, and **no server said `SlowDown`.**
So we take it for plain overload that is not shed: a limiter ignores lateness below 8 MiB, and 25 times that is over 4 s of this load. A restart adds the repair of about 20 MB, for which helpers read 13 times as much.

## Wrong guesses

- **Faster repair can starve the clients.** With 25 servers on five cores, the first version made 717 requests fail under load. So a pack counts for its old weight while clients write and processors are scarce.
- **No invitation arrived at first.** The id in a ping's status was always 0. Fan-out had been relying on it too.
- **Servers that start together did not share.** They rejoin 200 ms apart, and a window may hold their whole backlog. So the first waits up to 2 s for peers that lag, and each leaves the others' packs alone for half a second.
