# What limits the order

**What holds now.** The leader compresses each round's entries once, with LZ4, for all its followers. Nothing else that we tried showed a gain.
The aim was 150,000 mutations a second through all the servers of ten sets. **It is missed:** [25 small machines](#on-25-machines) commit 93,000 at most, and
hold 70,000 to 80,000 with a p99 under 250 ms.

## The workload

`bench order` puts empty objects and deletes them, one request for each mutation, so it loads the gateways, Raft and the index and no holder.
Every write's position must be above all that its client had seen before, and a sample of kept and deleted keys is read back.

    benchmarks/order 12000 --sets 2 --dir /dev/shm
    benchmarks/fleet bench clients.txt order --rate 155000 --warmup 10 --duration 30 --keys 300000 --sample 20000 --keep

## What a mutation costs

Two sets of 25 at 12,000 a second, with five mutations to a record, on one 32-core machine at a load average of 95 to 150. Latencies there mean nothing. Strained
leaders often handed over, which voided half the runs. The figures are for each mutation of the whole cluster. [The raw runs](../../benchmarks/results/order.jsonl).

| | compressed | not compressed |
|---|---|---|
| bytes that the leader sends | **375 / 613 / 542 / 994** | 1,866 / 1,443 |
| the leader's CPU, µs | 12.4 / 22.3 / 15.4 / 20.3 | 18.9 / 13.7 |
| a follower's, which is also a relay | 8.2 / 12.6 / 9.5 / 11.6 | 10.3 / 8.2 |
| a subscriber's | 2.5 / 4.0 / 2.9 / 3.4 | 2.9 / 2.4 |

Without compression the leader would send 215 to 280 MB/s at the target rate, most of what [our small machines](../../docs/scaling.md#a-model) can. So compression stays,
though it saves no CPU that we can see. These records flatter it: their keys share a prefix, and every empty object has the same MD5. A real segment's checksums do not compress.
Entries are compressed only when they are sent for the second time in a row, so a lagging follower's cost Raft's thread nothing.

Profiles of four sets under a load of 60,000 a second, which the machine could not serve, were flat:

| | the largest parts of its CPU |
|---|---|
| the leader | clearing new pages 8%, switching threads 6%, allocating 5%, copying 5%, comparing keys 4% |
| a follower | the kernel in all 22%; comparing keys 7%, allocating 5%, copying 4%, the memtable's hash table 3%. Relaying is not among the first 40 functions. |
| a subscriber | switching threads 15%, and then HTTP and sockets. It spends 120 to 200 µs on each request of its own. |

**A projection.** Less its gateway's part, a follower would need 0.9 to 1.3 cores at the target rate, and the leader 1.5 to 2.7. The leader's figure is probably
high, since rounds get fuller with the rate. Ten gateways on the same machine add 0.7 to 1.2. So the leader's machine is the first limit, and four cores leave little to spare.

## On 25 machines

Ten sets ran on 25 virtual machines of 4 cores, so each machine had one voter and nine subscribers. Ten more machines were clients. These are all the runs,
of 10 s each, at `4f640af` ([raw](../../benchmarks/results/order-25-machines.jsonl)). In those that ended, no request failed and no answer was wrong.

| offered | committed | put p50, ms | put p99, ms | with `full_round_writes=5000` |
|---|---|---|---|---|
| 60,000 | 59,965 | 32 | 80 | |
| 70,000 | 70,103 | 39 | 210 | |
| 80,000 | 79,980 / 79,846 | 36 / 43 | 120 / 922 | 79,921, with a p99 of 122 ms |
| 100,000 | 92,880 | 235 | 2,490 | 90,343, with a p99 of 2,589 ms |
| 155,000 | the clients had not finished 7 s after the run's end | | | |
| 150,000 in flight | | | | 71,439, with a p50 of 56 ms and a p99 of 6,226 ms |

**The limit is the processors, and the slowest machine's first.** At 93,000 a second, a typical machine was 70% busy. Its voter took 1.05 cores, which is 11 µs
for each mutation. Its nine subscribers took 0.7 in all, and its network tunnel 0.9. At 150,000 that would be over 4 cores. The machines differed by a factor of two:
the same voter's work took 0.73 cores on the fastest and 1.52 on the slowest, which also lost a fifth of its time to its host. The servers on that machine fell
seconds behind, and the clients, which choose among all servers, then spent their time waiting for them. That is why the closed loop has a short median and a long tail.

Subscribers now [leave a relay that applies slowly](ten-sets.md). These runs were made before that.

We had expected the leader to be the limit. Its process took 1.04 cores, no more than a follower's, since a follower is also a relay. Fewer and fuller rounds changed nothing.
One set took 148,577 a second [in an earlier version](../runs/scaling-runs.md#the-order-alone), with many writes to a record and a tenth as many gateways.

## What did not help

At the target rate a round has its 200 writes after 1.3 ms, and then does not wait for [the beat](beat.md). We guessed that the leader would spend
much on rounds, and kept full ones 5 ms apart. To stage that at 6,000 a second, a round counted as full at 8 writes. The leader took 68 and 60 µs
a mutation with the spacing, and 59, 48 and 45 without. On so crowded a machine rounds are slow by themselves, so this proves little, but we took it out.
The threshold was then the setting `full_round_writes`, and is now fixed at 200.
