# Shares first, order second

**What holds now.** A gateway first gets a pack's shares onto enough disks, and only then proposes a small record, so Raft never
sees a value. A new leader therefore has nothing to gather or decode. The last section is out of date: no pack is forwarded to the
leader, because [every gateway codes and sends its own](who-disperses.md).

## The problem

Raft needs a majority to hold an entry. Erasure coding needs more than that, or fatter pieces: if 13
of 25 servers hold one fragment each, a single failure loses the value. Somewhere the two have to meet.

## The options

**Fragments inside log entries** is what the published designs do (CRaft, FlexRaft, Crossword,
Rafture). Each follower's copy of an entry carries its own fragments. It saves a round trip and a
sync, and it changes Raft in the places where Raft is hardest:

- The commit rule is no longer a majority, so no existing library can be used as it is.
- A new leader holds one share of each uncommitted entry. Before it can serve it must gather and
  decode all of them, to learn which can be recovered, and truncate the rest. That takes time in
  proportion to the tail's bytes, and one wrong truncation loses an acknowledged write.
- Bulk bytes queue in front of heartbeats, and all of them leave through the leader's link.
- Pruning has to take bytes out of the middle of the Raft log.

**Shares first, then a record.** The gateway gets the pack covered on disk, and only then proposes a
small record. Raft never sees a value.

We built only the second, so this comparison is an argument and not a measurement.

## Why we chose it

Every entry in anybody's log is rebuildable from the moment that it exists. So the election, commit
and truncation rules are the library's own, and failover does not depend on how many bytes were in
flight. And since nothing ties the bytes to the leader, any server can disperse them.

## What it costs

- One more round trip and one more sync for each write.
- Orphans: packs that were stored and never ordered. They may be dropped only after a record has
  made their commit impossible, which is what sessions and releases are for.
- A cover is counted before it is ordered, so a disk can be lost in between. Each record names the
  Raft index whose incarnations acknowledged it, and applying it counts the cover again. A server that loses only some shares
  [retracts](retractions.md).

## One departure from the classic layout

In the classic design other servers forward *writes* to the leader. If the leader then dies, the
forwarder cannot tell whether the write happened, and cannot safely retry. Here the server that the
client called keeps the session, makes the pack and proposes the record; it forwards only the *pack*,
for the leader to code and send. A pack's id fixes its bytes, so that request can be repeated to any
number of leaders, and a failover is invisible to the client. The leader's link carries the same bytes.
