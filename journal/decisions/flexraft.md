# What really limits FlexRaft

**What holds now.** Shardwright shares no code with FlexRaft, and every lesson at the end of this entry is in the design. Values
[never pass through Raft](shares-first.md), [any server codes them](who-disperses.md), and a write does not wait for the slowest
two servers.

FlexRaft is the best-known open implementation of erasure-coded Raft, so it was the obvious thing to
extend. These findings come from a study of it before this project began, on one 32-core machine; we
did not repeat them.

## The guesses, and what was found

| guess | finding |
|---|---|
| It cannot run 25 servers. | Fixed arrays stop it at 9, but four larger constants are enough. |
| Reads are slow because the client gathers fragments one server at a time. | That code is never reached. The leader keeps a whole copy and reads it locally. Only after a failover does the server gather, and then it does go one by one. |
| Coding is the cost. | It is under 4% of the time. |

With 25 servers it made 242 writes a second of 64 KiB. The causes were all in the plumbing: one
request at a time, a connection and a thread for each Raft message, a lock held across coding and
syncing, and a wait for every live server. Behind those lies the limit of the design itself, which is
that every coded byte leaves through the leader.

It also keeps 5.7 times the raw bytes, never frees any, does not sync on followers, and lets a deposed
leader serve stale values.

## What we took from it

- Start afresh; its idea is in the paper, and its code has little else that we need.
- Batch by load at every stage, over connections that stay open, and hold no lock across a sync.
- Never wait for the slowest server: that is what slack is for.
- Keep no whole copy anywhere. One copy alone would take 1.92x to over 2.8x.
- Keep the bytes out of Raft, so that the leader's link can be designed away
  ([shares-first.md](shares-first.md)).
