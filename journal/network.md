# The network between servers

**The problem.** Every value crosses the network about twice as shares and again for each reader,
cut into 25 pieces. A message costs about the same whatever its size up to several kilobytes, so
the transport must batch by load. It must also hold 96 connections in little memory, and a peer
that is dead, paused or cut off must cost the others neither memory nor time.

All figures are from one shared 32-core virtual machine, over loopback, with other work running.
They are one-second runs; repeats differed by up to a third.

## Batching

One task drives each connection. `tokio-rustls` does the handshake, and after that the task calls
`rustls` itself. Its stream would read the socket 4 KiB at a time, and a buffered reader under it
would cost every connection a large buffer; ours reads into one buffer for each thread. Whatever
is queued is encrypted together and leaves in one `writev`. Nothing waits for a batch to fill.

`cargo run --release -p shardwright-net --example echo` runs both ends on one core, so each figure
is the cost of sending *and* receiving, the kernel included. Two runs:

| frame | in flight | µs a frame | MB/s |
|---|---|---|---|
| 100 B | 1 | 5.1, 4.3 | |
| 100 B | 100 | 0.22, 0.22 | 449, 456 |
| 8 KiB | 1 | 7.7, 7.3 | 1,058, 1,120 |
| 8 KiB | 32 | 4.2, 4.4 | 1,931, 1,876 |
| 128 KiB | 4 | 58, 64 | 2,256, 2,037 |
| 4 MiB | 2 | 3,205, 2,644 | 1,309, 1,586 |

So a small frame that shares a batch is twenty times cheaper than one alone. Between processes a
lone frame will cost more than here, since a thread must be woken as well.

The most that one system call moves, in MB/s, again two runs:

| batch | 8 KiB frames | 128 KiB frames | 4 MiB frames |
|---|---|---|---|
| 16 KiB | 1,451, 1,444 | 1,799, 1,815 | 1,343, 1,345 |
| 64 KiB | 2,052, 2,028 | 2,175, 1,576 | 1,263, 1,260 |
| **256 KiB** | 2,221, 2,273 | 1,995, 2,198 | 1,612, 1,423 |

The allocator mattered as much. `rustls` allocates for every record, and with glibc's allocator
page faults stood high in the profile: 128 KiB frames moved at 1,367 MB/s. Servers use mimalloc.

A received byte is still copied three times in user space, two of them for `rustls`'s buffered
interface. Copying was 10% of that profile and AES-GCM 12%. The unbuffered interface was not tried.

With a stand-in for the server that only pings, a process with all 96 connections had 13.4 MB of
anonymous memory, against 9.1 MB for one with none (and more threads).

## One connection for both directions

A reply on the request's own connection carries TCP's acknowledgement for free. The newest
connection always takes over, because that is the only rule under which a restarted peer never
waits for its old, half-open connection to time out. The one it replaces is closed for sending
only, so nothing in flight is lost. Two ends that dial together may each choose the other's
connection; the lower id then dials again. A greeting in which one end picks the winner would add
a round trip and a second protocol, and was not built. With 25 servers all dialling each other at
once, the machine had exactly 1,200 connections 1.5 s later: one for each pair and lane.

## Queues

A fixed total would let 12 paused peers, at 16 MiB each, take all 192 MiB and starve the 12 that
a write needs. So no link may hold more than the pool has left, which keeps about one link's worth
free however many are stuck. The bounds are soft by one frame a link, so that the largest frame
always fits an empty queue, and each link may hold 512 KiB regardless.

## Partitions

TCP doubles its wait after each loss, so a connection that is left alone recovers from a long
partition long after it has healed. `TCP_USER_TIMEOUT` drops it instead, and dials are given up
after a second and repeated. Three servers pinged each other every 100 ms while all packets were
dropped (`tc qdisc add dev lo root blackhole`, in a namespace). Seconds from the healing until the
last pair heard each other on the order lane:

| partition, s | 0.7 | 1.7 | 2.5 | 3.3 | 4 | 6.3 |
|---|---|---|---|---|---|---|
| timeout 3 s | 0.00 | 1.59 | 0.72 | 1.11 | 0.36 | 0.35 |
| **timeout 2 s** | 0.81 | 0.65 | 1.03 | 0.17 | 0.64 | 0.53 |

Three seconds was the first guess. Its last second is spent waiting for a retransmission that
comes too late to count. The same timeout frees the queue of a paused peer once its socket is
full. It is Linux's; elsewhere only keepalives apply. Random packet loss has not been measured.

## The artificial delay

Tokio's timers round up to a millisecond, too coarse for half of a 2 ms round trip, so a thread
keeps the time. The guess that this would be exact was wrong: round trips of 1, 2 and 10 ms came
out as 1.42, 2.35 and 10.37, because two threads must wake for each frame. With 175 µs allowed for
that they are 1.00, 2.00 and 10.07. A machine that wakes faster will come out up to 0.35 ms short.
