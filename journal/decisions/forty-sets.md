# What grows with the number of sets

**The question.** Does a set cost more among 40 than among 4? These are single runs of `da1dde4c` with sets of five, on six shared cores, with the same load in all:

    benchmarks/many-sets 4 40 --nodes 5 --kill 0 --live 20 --writes 500 --seconds 8 --dir /dev/shm

| medians | 4 sets | 40 sets |
|---|---|---|
| an idle subscriber: % of a core; TCP segments a second; kB/s | 0.6; 7.9; 1.6 | 0.4; 7.9; 2.1 |
| its MiB; its connections, and the most | 38; 27, 34 | 39; 69, 194 |
| its connections under `live`, and the most | 40, 44 | 91, 202 |
| an idle voter: % of a core; segments; kB/s | 1.7; 42; 7 | 3.5; 217; 18 |
| its MiB; its connections | 42; 45 | 48; 328 |
| the idle leader: % of a core; segments | 1.6; 57 | 1.6; 64 |
| the leader, for a small write: µs; bytes sent | 537; 1,520 | 667; 1,780 |
| `live`: a voter's % of a core | 13 | 17 |
| `live`: p50 and p99 of puts; of gets, in ms | 14, 42; 4, 18 | 21, 65; 8, 67 |

- **A subscriber's messages, memory and processor time do not grow.**
- **A relay pays for each subscriber:** four polls a second, and 0.04% of a core. Sets of 25 have five times the subscribers and six times the relays, so 40 of those would cost each about the same.
- **Connections are the one thing that is quadratic.** A status asks one server of every set, and more of them after each 100 ms of silence. In a second run, the first status of one server left it connected to nearly all others.
  Reads end there too, [by design](ten-sets.md#connections-between-sets). A voter's figures put a connection at about 20 KiB.

Nothing was changed. Slower hedging would save a status its handshakes, but within its second it would then reach fewer servers of a set that is half silent, and call all of it down.

## `Peers` stays one type

We meant to split it into transport and membership. But sending a frame asks for the level, the generation, the run, whether the server has halted, and a detour that the pings choose. Receiving one asks as much.
Two types would each need the other, so the split is a redesign, with nothing to gain for users.
