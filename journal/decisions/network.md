# The network between servers

**What holds now.** Two servers talk over mutual TLS, with one connection for each of four lanes: order, writes, reads and
background work. Whatever is queued leaves in one system call, and a stuck peer cannot take the queues' memory from the others.
Connections between sets are opened on demand. Two things changed later: those close after [ten idle minutes](ten-sets.md) instead
of 15 s, and [one queue paces all that a server sends](link-queue.md).

**The problem.** Every value crosses the network about twice as shares and again for each reader,
cut into 25 pieces. A message costs about the same whatever its size up to several kilobytes, so
the transport must batch by load. It must also hold 96 connections in little memory, and a peer
that is dead, paused or cut off must cost the others neither memory nor time.

All figures are from one busy 32-core virtual machine, over loopback.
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

That thread [doubled the servers' switches](../runs/where-the-processors-went.md#what-was-kept), so a timer of the kernel's now wakes the loop itself, with 75 µs allowed.

## A thousand servers

**The problem.** A queue and a task for every server and lane, made at the start, would be 4,000 of
each in every process. A caller was identified by trying each known name against its certificate,
and a server that was not known beforehand could not call at all. Yet a server talks all the time
only to its own set and a voter, and a new set or a replacement machine is by nature unknown.

Now an address is only an entry in a table: 91 bytes, counting the table's slack and a 19-byte
name. A link and its task are made by the first frame or connection, and go when the last
connection has ended and nothing is queued. The caller's id is read from its certificate. A caller
is answered over its own connection, so on that lane it needs no address.

Each `send` now finds its link under a read lock. Microseconds a frame in `echo`, at 100 bytes with
100 in flight, old and new alternately on a machine with more work than cores:

| | old | new |
|---|---|---|
| the standard hasher | 0.21, 0.20, 0.25 | 0.25, 0.26, 0.33 |
| **`rustc-hash`** | 0.21, 0.30, 0.27 | 0.29, 0.22, 0.22 |

With the cheaper hash the difference is lost in the noise, as it is for larger frames. That is one
thread; contention for the lock between many has not been measured.

### Closing without loss

A broken connection makes voters suspect their leader, so a close must not look like one. TLS's
`close_notify` alone would not do: it already means "I have moved to a newer connection", which the
lower id answers by dialling again. So the closer first sends a *farewell*, a frame length of all
ones. Each end sends what it has queued, then its farewell, and reads until the other's. A frame
that is sent a moment later finds no carrier and causes a dial. This is version 3 of the wire format.

Only the end that dialled closes for idleness, after 15 s. If the other end did, a request could
cross its farewell, and it might have no address to send the answer to. It also means that a server
which counts another among its `peers` keeps the connection that it dialled, whatever the other
thinks. Either end closes for room: beyond 2,048 connections to servers outside `peers`, the least
recently used. There the answer to a crossing request can be refused, if the caller has no address.

A closed connection to a paused peer stays until that peer answers or dies. Cutting it off would
lose what the peer sends when it wakes, and a peer that is paused makes no more of them.

The tests close after 3 ms, or beyond two connections, while 1,500 frames go between random servers
at random moments. Every frame must arrive once, with no hint of a break.

### Moving

A new address cuts short a dial in progress and keeps the queue. A connection that was dialled to
the old address is closed, since the old machine may still be running. One that came in could be
from either machine, so it is kept while the new address is tried once.

### Idle memory

Rust's heap for one end of a connection, with its link and both tasks, after bursts of small and
large frames (`tests/memory.rs`; the cipher's keys, which C allocates, are not counted):

| | bytes |
|---|---|
| `rustls` left to itself | 45,043 |
| **its read buffer shrunk after each read** | 16,380 |
| and room for 16 frames, not 64, left in empty queues | 12,531 |

The belief that an idle connection held no read buffer was wrong. `rustls` has its own, and shrinks
it only before the next read, so we now offer it a read that has no bytes. The last row would save
0.4 MB in a process and make every burst grow its queues again, so it was not taken.

With mimalloc and one thread, 26 processes sent each other three bursts of 100 kB on every lane.
Each had 1,000 addresses and 100 connections, and 3 s later 11.1 to 15.3 MB of anonymous memory
(median 11.2), against 4.6 to 6.8 MB before connecting in those same three processes. A thousand
processes at once have not been run.
