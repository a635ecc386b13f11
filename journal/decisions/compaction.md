# Freeing values that die among living ones

**What holds now.** A server rewrites the live values of sparse packs into new packs, and commits a record of conditional moves,
so a concurrent overwrite always wins. Dead bytes may be up to 15% of the live ones, and fewer while servers are down or disks are
full. The scan of the index that this entry chose is now only a fallback, because
[each pack has a table of contents](tables-of-contents.md). The rules for [full and unequal disks](unequal-disks.md) came later.

## The problem

Values that arrive together share a pack, and a pack is freed when its last value dies. After two
thirds of 30 GB were deleted at random, the disks held 6.0 times what was live. The code takes 1.92x
of the promised 2.5x, and 2.33x with four servers down, so little can be left lying.

## The design

The live values of sparse packs are written again through the ordinary path, with a record of *moves*.
A move takes effect only if its value still lies where it was read from. So a crash, an overwrite, or
two servers at one pack only waste work, and no lock or recovery step exists. The servers that are up
divide the packs by serial number. `core/src/maintenance/compaction.rs` chooses, and `node/src/maintenance/compactor` copies.

- **How much is left.** Dead bytes may be 15% of the live ones; 12.8%, 7.2% and 2% with two, three and
  four servers down; 2% when a disk is nearly full; and 0.5% while the set refuses writes. The emptiest packs go first.
- **Not while it is dying.** A pack must have lost no value for 5 s. A stream's old segments die
  together, and copying them just before would be pure loss.
- **Throttle.** Each server copies one pack at a time, and while clients write it rests twice as long as
  it works, unless a disk is full or the dead bytes are half of the live ones.
- **Two collectors.** A dead pack still leaves a hole in a file, which [the store](share-store.md) closes
  by copying locally. It gets 1/32 under steady load, a quarter in a rush, and 1/128 when quiet.

## Finding a pack's keys

**The scan that this section chose has since been replaced by [tables of contents](tables-of-contents.md).**

The index maps keys to packs, and nothing maps back. Only the chosen option was built; the costs of the
others are reasoned, not measured.

| option | each write pays | each round pays |
|---|---|---|
| a reverse row for each value | a second row with its key, and a deletion when it dies, on every voter | a short scan for each pack |
| a manifest row for each pack | its key a second time in every voter's index, until the whole pack dies | a lookup for each key ever in the pack |
| a manifest inside the pack | its key in the coded bytes, which weighs on tiny values | a read from the holders, and the same lookups |
| **scan the index** | **nothing** | every value's row, once for up to 1 GiB or 131,072 values |

The main job deletes in order and hardly compacts, so we would not tax its writes. The price grows with
the number of keys, not of victims. A round therefore goes a quarter below the allowance, and the next
waits four times as long as the scan took. At 10^9 keys a scan would read some 80 GB (a projection), and
the manifest inside the pack would be the one to build. It could be added without changing a record.

## Figures

25 servers on a quiet 32-core machine, 64 KiB values, 10 GB live at the end, one run each of
`benchmarks/disk`. "Written" is all that went to files of shares, and "moved" the values that were
rewritten, for each byte put. Plain writing has 2.28 and 0.

| | at the load's end | under 2.5x after | settled | written | moved |
|---|---|---|---|---|---|
| Zipf overwrites of 50 GB, tmpfs | 5.05x | 12 s | 2.30x | 4.59 | 0.28 |
| two thirds deleted, tmpfs | 6.00x | 16 s | 2.29x | 4.05 | 0.21 |
| two thirds deleted, ext4 | 5.98x | 58 s | 2.23x | 3.77 | 0.25 |

The moves account for about 0.6 of what is written. The store's own copying costs more: 0.9 to 1.7.

## Wrong guesses

- **"Rewriting a sparse pack saves space."** Not while servers are away. With 12 down, a half-dead pack
  whose shares were a thirteenth of it would become shares of half of it. A pack is now moved only if
  its shares shrink, so with four down a pack written when all were up stays until it is 69% live.
- **One allowance for all times.** A full cluster would have refused writes while 13% of it was dead.
  Lowering the allowance only when full was not enough either: it went back up with the first free
  block, and a test had its next write refused. It is now lowered from twice the reserve on.
- **Listing survivors a page of keys at a time.** With small values a page holds a little of every
  victim, so nothing is freed until the last page, and a full disk would spend its reserve first. A
  round now drops whole packs from its list instead.
- **"The simulator covers it."** Its clients rarely shared a pack: 15 moves in 600 seeds. With bursts,
  6,000 seeds made 32,219 moves, and 1,356 batches of moves met a value that had changed. A planted
  move that ignores the old place is caught at seed 20. The bursts also kept `porcupine-rs` from
  finishing on 3 seeds of 2,000, so it is now told the order of each key's plain puts.

## Limits

- The promise is for a settled cluster. Under the heaviest overwriting the disks held 5 times the live
  bytes: packs that are still losing values wait, and each store tolerates four more segments.
- Compaction counts bytes. Small packs that are wholly live are left to [merging](merging.md).
- [Full and unequal disks](unequal-disks.md) have limits of their own.

## When compaction is over

A server is settled only if its compactor has found nothing to do *after* every server of the set reported that it had no share left to add or to free. Each
ping carries the Raft index at which that is so, together with the server's room. The price is up to one more second before `settled`, or two in a set of subscribers.

Which packs can be moved, by whom, and how many dead bytes are tolerated all depend on the servers' room. The compactor's verdict used to be tied to the Raft index alone, but freeing
shares changes the room without any record. So a full set [looked settled](../bugs/earlier.md#found-by-tests-that-failed-once) whenever it was waiting for room. We weighed two other ways, and built neither:

- **Count the packs that lack room as due.** A set with a disk that stays full, or with servers away, would then never settle.
- **Have each server forget its verdict when its view of the room changes.** The status joins reports from different moments, so it could still pair one server's old verdict with another's new room.

## Under writes that never stop

`settled` says that no server has anything left to free, so steady writes keep it false. We checked that the space comes back all the same. Three servers held 1 GB in values of 256 KiB, which were overwritten unevenly and with no pause, in one run:

| load, in this order | disk against live bytes, every 10 s |
|---|---|
| 42 MB/s for 120 s | 2.11, 2.77, 3.36, and then from 3.54 to 3.76 |
| 5 MB/s for 60 s | 3.38, 2.35, and then from 1.85 to 1.97 |
| 0.5 MB/s for 40 s | from 1.75 to 1.80 |
| none | 1.69, and `settled` after 4 s |

So the excess levels off, here at what half a minute of writes takes on disk, and falls with the load. It is large beside the live bytes only if all of those are rewritten within about a minute.
We changed nothing. `a_trickle_of_writes_does_not_keep_dead_space` guards the lightest load.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#a-compaction).
