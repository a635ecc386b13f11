# The slowest server owns the tail

**What holds now.** A server whose round trips or disk have been far slower than its peers' for 0.7 s declares itself *slow*,
which this entry calls *strained*. For a while it is sent no shares and asked for no fragments, and it does not lead. To the cover
rule it is simply down. It [no longer hands its own packs to a peer](packers.md#what-went-and-what-stayed).

It now also [notices stalls, and fails its health check](stepping-aside.md).

## The problem, and how we knew

With any-server dispersal, `live` at 600 MB/s had a median PUT of 85 ms and a p99 of 786. No server was
short of processor time on average: the typical one was half idle, and our own process took about half
a core of its four. The tunnels and the virtual disk took twice that.

Timing each stage on each server showed where the tail came from. One of the 25 virtual machines was
losing 1.6 of its 4 cores to its host. Its reads from peers took 184 ms where the others' took 14. It
took 4% of the requests, so it alone set the 99th percentile. With that machine replaced, the same run
met the limits at 184 ms. At 800 MB/s another machine took its place, and ten of the 25 lost 0.75 to
2.3 cores. *Which* machines are slow changes from minute to minute, and identical runs differ by a
factor of two in p99. Every comparison from these machines has to be read with that in mind.

Slack hides a slow *holder*. Nothing hid a slow *gateway*.

## Wrong guesses

| guess | test | result |
|---|---|---|
| BBR's pacing delays bursts | CUBIC on every socket | p99 220 ms against 184 |
| Large segments should stream in 1 MiB packs | that, with four slots and a slack of 1 | 342 ms |
| Waking threads is what a starved machine does worst | two worker threads for four | 860 ms against 684, at 800 MB/s |
| The client machines are the limit | 25 of them for 12 | the same p99 from every one |
| More slack rides over the stragglers | 3, with half the wait | 786 ms against 684 |

## The options

1. **Refuse early**, so that clients go elsewhere. But a starved machine's refusals were as slow as its
   answers (p99 580 ms), since the queue is in its network stack. And many clients do not retry.
2. **Redirect.** S3 clients do not follow redirects to other hosts without signing again.
3. **Take away the work that is not for its own clients.** At 800 MB/s a server sends 265 MB/s. Only
   96 of that is to clients. The rest is its packs' shares and new segments for other servers' readers,
   and it also takes in 73 MB/s of shares. Others can do all of this.

## The choice

The third. Pings carry timestamps, so each server knows its median round trip, which one slow peer does
not move and a slow self does. If that, or its disk's delay, is over 40 ms and three times the set's
median, it declares itself *strained* (`core/src/policy/slowness.rs`). It then gets no shares, is not read from,
hands its packs to a peer, puts off its repairs, and gives up the lead. At most a quarter of F may be
strained at once, and durability does not change: to the cover rule it is just a server that is away.

Against starved machines the gain was small: at 700 MB/s, p99 was 370 and 307 ms with it and 415 and
356 without. An earlier pair, before the batcher was mended, went the other way (505 and 458 against
481 and 352). A starved machine is still slow for its own clients, and those are still 4%. We keep it
for the faults that last, a slow disk or a bad link; [the figures of that time](../runs/earlier-figures.md) has those.

## What limits small writes

The same machines take 22,000 to 25,000 writes a second of 64 KiB, not the 30,000 that we wanted.

| guess | test | writes/s |
|---|---|---|
| | as it is | 23,633 |
| the disks | data on tmpfs | 23,198 |
| applying 45,000 puts and deletes a second | no deletes, against deletes | 24,563 against 22,347 |
| messages | wait 60 ms for company | 21,823 |

A profile of one server at that rate is flat: 18% is the kernel switching tasks and taking locks, and
the next items are copying (4%), MD5 (4%) and comparing keys (3%). Our process takes 1.3 of the four
cores; the network tunnel and the virtual devices take 1.5. What grows with the load is the round trip
of a small message: 2 ms when idle, and at 24,000 a second 9 ms on average and 78 ms at the 99th
percentile. A write waits for four of those in a row, and for the 23rd fastest of 25 in one of them.

## What it showed about liveness

The simulator then found a server that talked and could not hear. Its pings made it look alive, so
reads waited for it every time. A ping now counts only if it echoes a recent one of ours.

## On and off, with one server really slow

The gain above was within the noise, so we measured again with `benchmarks/slow-server`, meaning to take strain out. 25 servers on tmpfs ran `live`
at 60 or 80 MB/s, with the variants side by side on a shared machine at a load of 70 to 220. A starved server shares one core with 24 busy
processes, and a slow disk takes 200 ms more for each sync. Times are in ms, and the runs of a row are in the same order.

| | | strain | only handing over the lead | none |
|---|---|---|---|---|
| a starved follower | put p99 | 540, 823, 444, 224 | 766, 733, 1,019, 622 | 663, 643, 909, 458 |
| | get p99 | 378, 350, 419, 141 | 700, 622, 888, 516 | 827, 909, 839, 346 |
| a starved leader | put p50 | 27, 81, 22 | 28, 75, 29 | 215, 63, 301 |
| | get p99 | 212, 505, 389 | 659, 639, 606 | 741, 639, 1,531 |
| one slow disk, a follower's | put p50 and p99 | 19, 113 | 19, 98 | 21, 107 |
| one slow disk, the leader's | put p50 and p99 | 23, 104 | 20, 118 | 19, 105 |
| three slow disks | put p50 | 14, 18 | | 49, 60 |

So it stays. Sparing a starved server lowered the p99 of reads in all seven runs, and handing over the lead cut the median
write to an eighth or less in two of three. One slow disk is hidden by the slack; three are more than it hides, and then strain cuts the median to under a third.
