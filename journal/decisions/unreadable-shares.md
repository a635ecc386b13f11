# Shares that cannot be read, and files that say whose they are

**What holds now.** A layer that cannot be read, or that fails its checksum, is quarantined and repaired, but its file is removed
only once a replacement is durable. The server keeps trying to read it, so a fault that strikes all servers at once loses nothing.
Every file names its cluster and its server. [Volumes](volumes.md) says what has since become of shares that were coded wrongly.

## The problem

Outside testing of `cc99681` made reads fail for three seconds on all 25 servers, and none of 40 values was left. The store
took every failed read for rot, forgot the layer, and freed its file. That is harmless on one server, whose peers repair
it. But a bad mount, a wrong `chmod` or a storage network strikes all servers at once, and then there is nobody to repair from.

Our tests had missed it because `MemoryDisk` could not fail a read, and because every fault that harmed a file was kept
to F servers.

## The options

| option | why not |
|---|---|
| Ignore I/O errors, and keep vouching for the share | A bad sector would never be repaired, and would use up one of the F failures unseen. |
| Stop at the first I/O error | One bad sector would keep a server down until someone changed its disk. |
| Retry for a while, and then treat it as rot | Any time limit is too short for some outage, and the loss is the same. |
| Stop vouching at once, and keep the bytes | This is what we chose. |

Vouching and keeping are separate decisions, and the old code made them as one. The first should be given up on the least
doubt, and the second only on proof. Rot takes the same path as an I/O error, so there is one mechanism to test.

## The design

- **A layer that fails is set aside,** with the layers above it. It pins its segment until it has been taken back, a
  replacement is durable, or the ledger no longer wants it. Healthy reads and appends pay only lookups in an empty map.
- **A restart would believe the footer again.** So an empty `.suspect` file has it verify every layer of that segment.
- **A segment that cannot be listed in full has unknown contents.** If it is torn or rotten, it is kept until the server holds
  the floor of every pack. If it gave I/O errors, it is kept until it can be read, or an operator deletes it: it may have an
  acknowledged share of a pack that has yet to commit, and no state of the ledger rules that out.
- **Sixteen failing files at once stop the server,** unless [the disk passes a test](../bugs/availability/bad-sectors-stop-server.md). The count is of files that are still pinned, so it needs no clock, and
  falls as repair goes on. The number is a judgement, and was not measured.
- **A segment's name has a random part,** drawn at each start. A counter cannot do, since it vanishes with the directory.
- **The directory is listed about once a second,** for files that have come back or gone. Each fruitless step is followed by a pause
  twenty times as long, up to 20 s, which bounds the cost for a directory of a million files.

One guess was wrong. At first a pinned segment was left entirely alone, to save copying. The test that mangles files failed
at its seed 77: the sound layers of a segment whose listings had been destroyed were not copied out, and a restart could not
find them. They are now copied out as before, and only the file stays.

## Whose bytes

A block's checksum is now salted with the cluster, which alone makes foreign bytes fail. But they would then look like rot,
and rot is removed in the end. So the owner is also *stored*, in ten more bytes of each frame's header and in the name of
each file of shares. The names let a server refuse a directory before it asks to rejoin, which would depose its real disk.

Only a file's first frame can mark it as foreign. Later bytes may be a client's, who could otherwise stop a server from starting.

When intact blocks give a value that fails its checksum, the reader asks for every share. It tries each rotation of them, which
gets round any one wrong share, and then 64 random orders. An error-correcting decoder would find up to six wrong fragments of 25
with certainty, but is much code for a fault that takes bad memory in a gateway. The wrong share is logged by its pack, and is
not yet repaired: its holder cannot tell that it is wrong.

## A failed sync

Linux marks the pages that it could not write as clean. The process that saw the error used to drop them, but could be killed
first. Now recovery drops a file's cache before it reads it: each file of the Raft log, and each segment without a footer.
Writing the bytes again would also do, but needs room on a file system that copies on write, and rewrites acknowledged bytes.

The notes and the index needed no change. A draft or a table whose sync fails is never given a name that recovery believes,
and is written afresh. We rely on a failed sync of a *directory* being final, as it is on journalling file systems.

`MemoryDisk` now keeps lost bytes in its cache as Linux does, and the simulator catches the old behaviour as `TrustCache`. Random faults took about 8,000 seeds for that. With the schedule `FailedSyncs`, 3 of 1,000 do.

The steps of this mechanism are in [the design](../../docs/design/damage.md#a-share-that-cannot-be-read).
