# Lost disks and old disks

**What holds now.** A server that has lost its disk rejoins through a record, which gives it its next incarnation. The rest of
this entry is gone. The *witnesses*, peers that remembered how far a disk had got, could be made to forget by a crash, and
[recovering before voting](recovering-before-voting.md) replaced them. A server no longer removes its identity file either.

## The problem

Raft assumes that a server remembers its votes and its log. Pruning assumes that it holds what it
vouched for. An empty disk breaks both, visibly. An old copy of a disk breaks both, and looks fine.
These are questions of safety, so the options were settled by argument and have no figures.

## Who picks the new incarnation

| option | trouble |
|---|---|
| The server picks a random id, and the leader seats whichever it hears from. | Ids have no order, so a late ping from an id that has died, or an old disk, can take the seat back. |
| The server adds one to what its peers say. | Two attempts can pick the same number, and the second has forgotten what the first promised. |
| **A record compares and swaps; the asker knows its own by a nonce that it never stores.** | Needs a majority, which it needs anyway. |

## What a witness compares

The first idea was a counter of durable writes, compared once at start-up. But a server must be able
to start with only F peers, and the one that knows better may come back later, by when the counter
has caught up and passed. So each message carries the counter's value *at the start of this run*,
beside the present one, and a witness compares that with the most it saw of the previous run. It can
object at any time, and drops the run's messages from the first.

We meant to count writes to the share store as well, and dropped that. A flipped bit in the last
frame of a segment would then cost a server its vote, and 13 such bits the cluster, though every pack
could still be rebuilt. Missing shares are found anyway, by comparing the store with the pack table.

## When the old state is deleted

Only after the rejoin record has committed. Until then just the identity file is removed. If too many
disks are lost for that ever to happen, whatever is left is still there for an operator.
