# Watermarks go through Raft

**What holds now.** Each server proposes its *watermarks* as a Raft record: "I hold every pack up to here, except in these few
gaps". The state machine derives each pack's floor from them, so all servers agree on the floors, and these survive restarts.
There is no gossip. This entry calls the watermarks *marks*.

## The problem

A server may prune a pack to level L once it knows that N−L servers hold L. The first plan was for
servers to gossip watermarks, and for each to keep its own idea of every pack's floor. That is safe
however stale the gossip is. Working through restarts showed what it costs:

- A server that restarts has forgotten the floors. Its shares are pruned to level 0, their records say
  level 2, and if one peer is down the gossip now proves only level 1. It would fetch a layer of every
  pack that it has. So floors must be saved, in a format and with a sync of their own.
- A server with an empty disk has to learn the floors from somebody, for the same reason.
- Gossip from a disk that has since been lost is not ordered against the record that says so.

## The options

Only the third was built, so there are no figures to compare.

1. Gossip, with floors saved locally and sent to newcomers.
2. The leader collects watermarks and proposes floors.
3. Each server proposes its own marks, and the state machine derives the floors.

## The choice

The third. Floors are then saved, snapshotted and ordered against rejoins by machinery that exists
anyway, and there is no gossip protocol. Each server still prunes by itself, whenever it gets to that
index. It costs two records of about ten bytes per server per second while there are writes, whatever
their rate, and none when idle. Pruning now needs a majority, but without one nothing is written either.

## Two details

**Marks have gaps, not one watermark per level.** A server that returns after an hour has a backlog,
and new packs must not wait behind it. Its marks say "everything up to here, except these runs", with
at most 16 runs, each claiming the least that is true of it.

**Repair aims below the floor.** When 12 servers return, the packs written meanwhile have floor 12: a
whole copy each. Repairing to the floor would move 13 times what is kept in the end. So a server
fetches only the level that will be a cover once all the servers that are up have it, and says so in
a gap. The floor then falls to meet it.
