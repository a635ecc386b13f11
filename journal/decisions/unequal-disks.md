# Freeing room on full and unequal disks

**What holds now.** The last of a disk's room goes only to shares that replace larger ones on the same disk (`core/src/policy/room.rs`). Dispersal, repair, placement,
merging and compaction ask one view of the set who takes shares (`core/src/policy/health/mod.rs`), and a pack is moved only if its shares shrink with
the servers that really have room. [The last section](../../docs/design/disk-space.md#full-disks) has the rules.

## The problem

Take five servers with quotas of 900, 900, 900, 600 and 600 MiB. The small ones fill first. From then on each new pack is a whole copy on the
three large ones, and the small ones repair what they missed until half their reserve is gone. That was also the limit for moves.

After deletes, the compactor counted five servers as up, and so took any sparse pack to be worth moving. Dispersal counted three. So a share of a
third of a pack became a whole copy of its live values. Whatever the small servers freed by that, they spent on repair at once. Once the large
disks had reached the limit too, nothing could be moved, and only a pack that died whole could free anything.

We filled that set with values of 64 KiB, deleted 4% and then 25%, and wrote again until it held 95% of what it had held. These are the MiB in use on
one large server, which refuses new values from 788 on:

| build | PUTs at once | full | after 4% | after 25% | it took the values again |
|---|---|---|---|---|---|
| before | 32 | 792 | 829 | 697 | yes |
| before | 64 | 793 | 847 | 740 | yes |
| before | 256 | 793 | 841 | 799 | no, not in two minutes |
| before, 4% only | 64 | 795 | 841 | | no, not one MiB |
| now | 256 | 793 | 765 | 669 | yes |
| now, 4% only | 64 | 793 | 810, while still copying | | yes |

Each row is one run. The figures were taken 25 to 60 s after the deletes, on a busy machine. With 12 of 25 quotas at 16 MiB and the rest at 24, the old build took nothing after half
had been deleted. In the simulator, with quotas of 1.5 and 1 MiB, it took nothing in 2 runs of 10, and the new build took back at least 96% in all.

## The options

Only the last was built. The others were reasoned.

| option | why not |
|---|---|
| Only count full servers as away | The disks no longer fill up. But with two of five full, a pack from before is worth moving only when it is two thirds dead, so most dead bytes stay. |
| Only stop repair earlier than moves | Moving a pack that a small server does not hold costs it as much as repairing that pack. Such moves would use up the margin in their turn. |
| Move at a high level, and let repair bring it down | The large disks need up to K times the room meanwhile, and get it back only if the small ones repair the same packs. The old build did this by accident. |
| **Keep a margin for moves that give it back** | The compactor knows from floors and marks who holds a pack. It asks those servers for the margin, and leaves out the other full ones. |

Repair used to stop at 4/8 of the reserve, and now stops at 5/8. It cannot stop much earlier: new keys go on until 6/8, and a voter that has lost
its disk must be able to get as full as its peers. Moves go on until 3/8. The store needs up to 2/8 to copy a segment.

**Less room than one share.** The old and the new pack must both be covered until the move commits, so some disk has to hold both shares.
Freeing a part of a share would need a new format for the store and for repair. Instead, a volume's shares are now at most an eighth of the smallest reserve,
which is the least that repair leaves for moves. That cannot help when a quota is lowered below what existing volumes need. There the file system has the room, so the quota may
be exceeded by one share, of 10 MiB at most. A move of one large pack no longer needs a rule of its own, since a server takes part only if it has room for all of it.

**Packs that are not worth moving.** A round looked at the 4,096 emptiest packs, and then dropped those that would not shrink. Dropping them first could visit millions of
packs each second during an outage, under the ledger's lock. An index by floor would not do either, since the answer depends on the servers' room. So a round still
looks at one page, and the next round takes the next page if most of this one was dropped.

## What went wrong

The first version freed the set, but after the small servers had been away it held only 93.5% of what it had held before. Each small server had spent about 7 of its 60 MiB on
shares of packs whose floor had not fallen. A repair that found no room had counted as failed, and failed packs are retried in rotation. So the two servers repaired
different, scattered packs, while marks can vouch only for runs. A server now stops when it has no room and goes on from the same pack, and it takes no shares of
other packs from the compactor meanwhile. In the next run that we looked at, under 1 MiB was wasted in this way.

In one simulated run, deleting 3.4% of the values still made no room. The set tolerated 2% of dead bytes, and its last write had run past the reserve. While a set
refuses writes it now tolerates 0.5%.

## Limits

- A server whose margin something else has taken counts as away. Packs that it holds are then moved only once they are empty enough to shrink without it.
- The same holds for a volume on a file system that has less room than its share. Only other files, or a move to a smaller disk, can bring that about.
- A file system may refuse shares although it shows free space. Compaction then does without that server, and tries it again after 15 s.
- A set with a full server does not settle, since that server lacks shares.
- A write is admitted while any room is left above the reserve. On a disk under 64 MiB, one whole pack can therefore take the margin.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#full-disks).
