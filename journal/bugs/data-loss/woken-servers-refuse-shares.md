# Servers that woke together refused each other's shares

**How it showed.** 25 servers on four cores held `live` at 60 MB/s. All were paused for 2.5 s. They stored nothing in the remaining 26 s, with every core busy, and 3,435 requests failed. None got `SlowDown`.

**Cause.** A server that has been out of contact refuses clients' shares until it has retracted, if K others are serving. Here each counted on the others, which refused too.
Every refusal raised its pack's level, and every pack began again 50 ms later, long after its clients had left. Coding and sending took 70% of the CPU, and starved the election and the retractions that would have ended it.

We had expected late pings to be the cause of such collapses. Without [huge pages](../../decisions/cold-memory.md#huge-pages-are-off), 25 servers on eight cores were offered twice what they held, and none was taken for down.

**Fix.** A server stays out only while at most F/3 of the others, or one, are recovering too. Writes then flowed again 3 s after the pause.
In another run they did not for 25 s, but there the host was supplying pages so slowly that the kernel had nine tenths of the time, and the load generator stood still too.

Two more changes came with it, and were not measured apart.

- A small write keeps its place in the limiter until its batch has ended. It used to give that up when its client left, so impatient clients were never refused.
- Pings and the connections that carry them and Raft are urgent, as Raft's own task was. An urgent job used to wait for 32 others, however long those took. It now also waits only an eighth as long as they do.

**Cost.** A write that counts on a server which then retracts is ordered a second time.

**Tests.** `servers_that_wake_together_do_not_have_every_pack_sent_again_and_again` and `a_write_counts_as_load_after_its_client_has_left`, in the simulator.
