# Stopping a server

**What holds now.** On SIGTERM a server tells its peers, hands over the lead, closes its port, and finishes its requests. Its disk
still sees a crash, so the same recovery runs at every start. A starting server keeps its port shut until it is healthy, or for
3 s at most.

## The problem

Every stop was a crash. That loses nothing, but each request under way is cut, and its client cannot tell whether
it happened. A conditional write cannot even be repeated. An upgrade does that to every server.

## What it does

- **Leaving is like being strained,** not like being down. Peers already spare a strained server shares, relaying
  and the lead, yet use it when they must. Had it claimed to be down, a set that is stopped all at once could
  not finish its requests. It says that it is down only for its last 100 ms.
- **The disk still sees a crash.** There is no checkpoint or footer at the end, so recovery runs at every start.
- **The port closes before the connections do.** From then on answers carry `Connection: close`, so a busy client
  reconnects, is refused, and knows that nothing happened. A connection is closed once it has been silent for 2 s. A request can still
  cross that close, which HTTP/1.1 has no way to prevent.
- **Each connection has its own signal to end,** since a shared one would be a lock on every request's path.
- **The unit is not `Type=notify`.** A server is ready only when a majority runs, so machines that were started one
  after another would wait for each other.

## Measured

`benchmarks/rolling-restart`: 25 servers on one 32-core machine, on tmpfs, each restarted in turn. 16 clients write
64 KiB through a random server and read it back through another. The signals alternate. The machine was busy, at a load
average between 40 and 650, so the counts mean much more than the times. No request was lost or answered wrongly.

| | writes | first attempts cut | refused, so surely undone | slowest write, ms |
|---|---|---|---|---|
| SIGTERM | 19,026; 29,936; 30,392 | 0; 4; 3 | 422; 544; 543 | 1,736; 398; 152 |
| SIGKILL | 17,364; 20,343; 20,394 | 25; 13; 14 | 153; 190; 182 | 220; 213; 109 |
| no restart | 1,492 | 0 | 0 | 239 |

So a graceful stop leaves far fewer requests in doubt, though not none at that time. The rest
[crossed the close of a connection](../bugs/wrong-answers/requests-cut-by-a-stop.md) that had been idle for only 250 ms. It does not make the slowest write faster. On
loopback a killed process's connections are reset at once, and an election follows without a timeout.

**A wrong guess:** we expected the slow writes at the hand-over. A timeline showed them at the server that had
just *started*: it opened its port first, and held requests while it loaded its disk and was cleared. The
slowest writes were then 2,663, 948 and 1,992 ms with SIGTERM, and 475, 132 and 727 without those at a starting
server; with SIGKILL 1,320, 6,180 and 1,242, against 442, 1,167 and 144. The port now stays shut until the server
is healthy, or for 3 s, so that one which cannot serve can still be asked why. The table is from after that change.
At first another process could take the port meanwhile, since it was bound with `SO_REUSEADDR` and not listening. That option
is now off while the port is shut. Test: `a_shut_port_refuses_clients_and_cannot_be_taken`.

CPU for 7,500 writes of 4 KiB at 5 servers, before and after these changes and [tenures](replacing.md),
alternately: 20.3, 20.5 and 19.8 s against 20.3, 20.1 and 22.8 s. Three earlier pairs, under heavier load, ranged
from 9 to 19 s on both sides. No cost shows, but one of a few percent could not.

The steps of this mechanism are in [the design](../../docs/design/elections.md#a-stop).
