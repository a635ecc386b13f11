# Not adding to one's own load

**What holds now.** Hedged reads, and extra layers that make up for stragglers, may add at most 3% to the bytes that a server
moves. A server declares itself slow only after 0.7 s, so a burst does not set that off. While every server is up and busy, a
share that was merely never sent is repaired only once its pack is 30 s old.

## The problem, and how we knew

Three mechanisms go round a slow server: hedged reads, extra layers for stragglers, and repair of the shares that a straggler never got. Each is set off by a late answer, and near the limit
all answers are late. On 25 machines with links of 1 Gbit/s, at 114 MB/s of `live`, `80c4248` sent 12.3 bytes for each byte written where 8.1 are needed, and repaired 312 MB with no failure.
Packers caused [a part of that](packers.md).

## The options

- **Longer timeouts** cure the overload, but then every request waits that long for a server that is really slow.
- **No hedges** did as well as a budget with no fault, at 190 MB/s (put p99 231 ms against 234). But a paused server would then cost every read the time until it counts as down.
- **A budget,** as gRPC has for retries, keeps the short timeout while few answers are late, and falls back on a long one when many are. We chose this. Every 33 bytes that a server moves earn one for hedges, and it
  may save 8 MiB.

With links not held, at 420 MB/s, the put p99 was 256 and 352 ms with the budget, and 283 and 541 with no limit on hedges.

Two smaller changes go with it. A server is strained only after it has been far behind for 0.7 s, since a burst delays only one or two pings. And a share that was never sent is left for 30 s,
by when most live video has been deleted. Its pack is covered all the while, so no promise depends on that repair. It is not delayed if any server is down or recovering.

## The result

From 114 to 228 MB/s the servers sent 8.3 to 8.5 bytes for each byte written, and repaired nothing. At twice the peak they repaired nothing either. We did not measure the two smaller changes by themselves.

Servers still declared themselves strained now and then with no fault injected, up to four times in a run of 20 s. The machines shared their host, so they may have been right.
