# Refusing requests when cut off

**What holds now.** A server that cannot reach a majority of the voters says so within a second. It then fails `health` and refuses every request at once,
including those that were waiting. [The last section](../../docs/design/elections.md#a-partition) has the rule.

## The problem

On 25 machines, 8 were cut off from their peers but not from their clients. They kept each request until its timeout of 8 s. Writes
took 2.4 s, because the clients gave a server 2 s before they tried another.

## Options

These were reasoned about, and only the last was built.

| refuse when | why not |
|---|---|
| there is no leader | Requests must wait through an election. And a leader in the minority stays in office for an election timeout or two. |
| a majority counts as down by its pings | That takes a full second on a voter and 1.75 s on a subscriber, and a broken connection counts at once. A subscriber gets no pings from voters. It is also true of a server that has just woken, and of a voter that reaches the leader through a follower. |
| a linearizable read is slow | It is slow in an election and under overload too. |
| no peer's ping says that it hears a majority | The servers of a minority would go on telling each other so for a second, and then take as long again to notice. |
| **the last sign of a majority is old, and asking brings no newer one** | |

A voter answers with the *age* of its own last sign. So all servers of a minority count from the same moment, that of the partition.
It never passes on what it was told, so old news cannot circulate. While pings arrive, a voter sends nothing more. A subscriber asks
its relay only while one of its requests has taken over 100 ms, so idle servers stay idle.

The wait for an answer grows with the usual round trip, and any reply counts as a sign, so a server under overload is not cut off.
One that finds its own timer late by 250 ms was paused or starved, and gives no verdict for 2 s.

## A subscriber that loses only its own set

The first plan was to refuse there too. But it cannot tell that from the death of most of its set, and then the survivors are meant
to go on: they write to other sets, and read all values but their own set's. So it only fails `health`, once the pings show it.

## Tests

The stories in `crates/sim/src/scenarios/isolation.rs` hold the verdict to one second of simulated time: for a minority with the leader in sets of 3, 5 and 25,
for subscribers without voters, and for subscribers whose relays are cut off with them. Others see that no verdict comes in an election, on a detour,
after a pause or a start, or with slow disks and 200 ms of delay. With real processes, the test sets the timeout of requests to an hour, so only the verdict can end them.

## Limits

- If a server hears its peers but they do not hear it, their pings say so only after a second. The verdict then takes about two.
- A server that has not yet passed its start-up check gives no verdict. It fails `health` at once, but keeps requests until their timeout.
- A voter that reaches only one peer can order writes, but cannot disperse their bytes. It is not cut off by this rule, but it [fails `health`](../bugs/wrong-answers/health-of-a-voter-with-one-peer.md).

The steps of this mechanism are in [the design](../../docs/design/elections.md#a-partition).
