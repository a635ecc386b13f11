# Merging old packs into volumes

## What holds now

Packs that outlive `merge_after_ms` are rewritten into volumes of about 64 MiB, by the same conditional moves that compaction uses.
[The architecture](../docs/architecture.md#a-merge) has the steps. The rules are in `core/src/merging.rs`, and the queues in
`core/src/candidates.rs`.

## The problem

Every server keeps an entry in memory for each pack of its set, and a segment of 0.5 MB often has a pack to itself. A year of them would take
hundreds of gigabytes on each server. A cold read of such a segment also asks 13 servers, since each holds a thirteenth of it.

## Choices

These were reasoned, and only the chosen option was built.

- **Finding the work.** Walking the pack table once a second would grow with all packs. The ledger instead keeps two sorted queues: sparse
  packs by emptiness, and packs that are not volumes by age. A full volume is in neither. A round reads at most 4,096 entries.
- **Dividing it.** The queues are split into 200 partitions. Each belongs to one server, and those of an absent server are spread over the
  others. A share by rank among the servers that are up, as before, would move nearly every pack to another server at each failure.
- **Runs of 1,024 packs.** If packs were dealt out singly, all 25 servers would fill a volume at the same slow rate, and each would be left
  with a partial one. With runs, one server fills whole volumes from values that were written together, and will probably die together.
- **Leftovers.** A slow writer never fills a volume within the wait. Leaving its packs alone would let them pile up, and adding each new pack
  to the last leftover would rewrite a value hundreds of times. So a leftover is merged only into a pack of twice its size, or into a volume.
- **Lifetimes before buckets.** A volume whose values expire together dies whole, and needs no compaction. So lifetimes that fall between
  different powers of two never share one. Buckets do share one when they are too small to fill their own, or 10,000 buckets would mean 10,000 leftovers.
- **Outages.** Volumes shrink with their shares' limit, to 8 MiB with 12 of 25 away. Those under two fifths of the full size are merged again
  afterwards. The half-size volumes of a zone's outage are not, so that they do not compete with its repair.
- **A nearly full set does not merge.** Copies would take the room that compaction needs, and such a set takes few new packs anyway. One full
  disk is not enough to stop it, since writes go on without that server.

The pack's row has grown by a birth time, the length of its values and one flag. That is 8 bytes of memory for each pack.
