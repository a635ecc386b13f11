# Repair through every helper, with one decoding for all

**The problem.** At `16c6663` an empty server refilled its volumes at a fifth of its link, eight at a tenth each, and every MB cost 80 seeks. The code was not at fault:

- Four volumes were in flight, on random helpers, and the window drained every 5 s. A helper takes in 12 times what it yields, so four can fill only a third of a link.
- A fragment was read in 16 steps of two seeks each.
- Each server that lacked a pack had it decoded separately.

## What was built

| part | how | rejected |
|---|---|---|
| Scheduling | The idlest helper gets the next pack, and at most two volumes. Repairs outlast their rounds. A helper without memory says `Busy`, which balances several askers with no coordination. | A larger `repair_window_bytes`, which leaves the seeks. Making young packs wait for turns on the inbound link: a prototype that did so was slower under load. |
| Whole fragments | The holder reads once, and [sends pieces](../crates/node/src/pieces.rs) as the receiver allows them. Shares go the same way. | One frame of 5 MB, which broke the latency limit in the prototype. A cache at the holder from which pieces are pulled: no timeout suits every link, whereas a sender's task ends with its request. |
| One decoding | The helper *invites* the others, who then ask just as the first did. Each checks its own room, level and window, and the helper checks the pack again for each. | Having one server push shares to the rest. They must then wait for it, 20 s in the prototype, and it must guess their levels and room. |

Memory is bounded at each step: 144 MiB of decoded packs, 64 of shares being sent, 64 of fragments being sent, and 48 of shares being received. Parity and the coder's buffers for two volumes come on top.

## Figures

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

**Under load the clients' worst p99 rose from 0.5 to 6 s,** though no request failed. Whether that is only the lack of cores has not been shown.

A zone that had missed a minute of 8.8 MB/s caught up in 7.1 s, with the cores full. Through a rolling restart of all 25 at 15 MB/s no request failed. The put p99 was 700 ms, and the log shows one election that no restart explains.
At 40 MB/s, with compilers on the same cores, 592 and 1,851 requests failed.

## Wrong guesses

- **Faster repair can starve the clients.** With 25 servers on five cores, the first version made 717 requests fail under load. So a pack counts for its old weight while clients write and processors are scarce.
- **No invitation arrived at first.** The id in a ping's status was always 0. Fan-out had been relying on it too.
- **Servers that start together did not share.** They rejoin 200 ms apart, and a window may hold their whole backlog. So the first waits up to 2 s for peers that lag, and each leaves the others' packs alone for half a second.
