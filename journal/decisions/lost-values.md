# Finding the values that cannot be rebuilt

**What holds now.** Repair notices the packs that cannot be rebuilt, and tells *gone* from *unreachable*. `status`, two metrics and two
alerts report them. `shardwright lost` lists their objects, parts and appends, in pages, and needs only a leader.

## The problem

Beyond the fault bound, a value could give 503 for good while nothing said which values those were. Servers stayed `recovering`, so the
last step of the runbook for a fork, `status --wait-up`, often never returned. The only way to find the keys was to read them all.

## Noticing

| option | why not, or why |
|---|---|
| A timer checks every pack against every server. | A set may have tens of millions of packs. |
| Count the packs for which too few servers' marks vouch. | Marks join many gaps into a few, so they would call sound packs lost. |
| Count the repairs that fail. | They also fail when a helper is slow, full or restarting. |
| **Ask the set about the packs whose repair has failed.** | Chosen. A lost pack is short on at least F+1 servers, so repair meets it. The answer comes from memory, and spares the helpers a decode that cannot succeed. |

Each server counts only the packs that it lacks itself, so the set's figure is a lower bound, and `status` says "at least".

A pack is *gone* only once every server has answered. We first assumed that a silent server holds no more than the level in the pack's record, [which was wrong](../bugs/data-loss/gone-while-a-server-is-silent.md).

## Listing

The index maps keys to packs. The way back is a pack's table of contents, which is lost with the pack. So the command first asks each set for
fresh marks, and checks only the packs that fewer than K servers vouch for; on a healthy cluster it ends there. Otherwise it reads the index
once, and checks the packs whose ids lie in the range that the first step found. Parts are reached through their objects and uploads, since a part's row does
not name its key.

We did not reuse the compactor's search, which takes a list of packs: a large loss would have needed one pass over the index for each page of that list.

One pass is still the cost of even a single lost pack. It has not been timed on a large index; at 10^11 keys it would take many hours, by projection. The cursor
holds all the state, so the pass survives the loss of the server that was asked.

The steps of this mechanism are in [the design](../../docs/design/damage.md#a-pack-that-cannot-be-rebuilt).
