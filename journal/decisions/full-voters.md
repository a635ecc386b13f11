# Voters that fill

**What holds now.** Voters refuse new keys while they still have room for deletes, and a ballast file pays for elections on a disk that is full. A voter
that has no room to catch up keeps its index, frees its dead shares by another voter's pack table, and says how much room it still lacks.

## The problem

Only shares respected the reserve. Keys did not, and every voter stores every key. Empty objects on a full set, or ordinary
PUTs whose values went to other sets, took the voters' last byte. Then no delete could be logged and no leader elected, so every
set refused reads too. Outside testing found it. Meanwhile the leader kept adding proposals, and their repeats, to a log that
could not commit.

Refusing keys early was the small part. A delete *takes* room at first: an entry in the Raft log, a line of history as long as its
key, and a tombstone as long again. Room comes back only when compaction has carried the tombstone to the row that it hides, and
compaction wrote a whole level before it freed any of it.

With three servers on disks of 32 MiB, the old binary answered `no leader has been elected` in each test that fills them. With two
followers' logs stalled, 40 MiB of deletes put 42,242,048 bytes into the leader's log.

## What was chosen

| question | choice | rejected |
|---|---|---|
| Who knows that the voters are short? | Each voter reports its room in pings, and relays pass on the result. | A replicated flag, which cannot be committed when it matters most. |
| Who refuses? | Gateways, before the body is read. The leader also rewrites writes that are under way into refusals. | Gateways alone: a subscriber hears up to 200 ms late, and in the simulator that was enough to use up the reserve. Dropping the proposals: clients would get a timeout and an unknown outcome. |
| Whose room counts? | A majority's; but once a majority is nearly full, the first voter to reach its reserve. | A majority's alone: see below. Any voter's: one bad disk would stop all puts. |
| What about history? | It stops growing, and never has more than an eighth of the disk. | Cutting it at once, which takes more from its readers than is needed. |
| How does compaction fit? | In slices of a quarter of the free space, each committed. Tombstones are carried down whatever it costs, once they and what they hide amount to half the free space. | A reserve as large as a level. |
| How are elections paid for? | A ballast file, released in small steps when the log finds no room. | Zeros kept ahead in every segment of the log, which would add to every segment's cost. Reads without a leader, which stall on any uncommitted entry. |
| What if a snapshot does not fit? | The server waits, says so, and checks the leader's size before it pulls again. | Dropping the old index first. A majority does hold all that is in it, but the server would count as a lost disk. |
| What bounds the log? | The leader drops proposals beyond 16 MiB uncommitted. | Raft's own `max_uncommitted_size`, which does not count what a new leader inherits. |

The queues beside it were bounded too: a follower's unpersisted jobs (256 MiB, since entries that a later leader replaces stay in
the queue), the messages held for a stuck writer, and the records that a relay is proposing (64 MiB). The applier's queue holds only
entries that are in the log.

## What failed

The first version passed six of the seven tests with real processes. In the simulator, 21 of 45 seeds still failed after three
rounds of fixes. Each of these was a separate way to wedge:

- **A follower checkpointed more slowly than the leader wrote,** so its log took the reserve. Followers now stop taking entries,
  and the leader keeps to the pace of the slowest for up to five seconds.
- **Compaction freed nothing on an idle server.** The state machine kept its old view of the index until it next wrote, and the view
  kept the removed tables open. Neither the simulated disk nor the tests' shim counted such files. The simulated disk does now.
- **Deletes made the index grow.** The levels may hold an eighth of the index in tombstones, which is more than a reserve.
- **Voters do not fill together.** Their indexes differ by their garbage, so one reached zero while the majority still had room, and
  could never apply the deletes.
- **A slice could end only between two tables,** so one large run above a sparse table still did not fit.
- **Flushes ran ahead of a compaction that had only just begun,** since it counted as under way only after its first step.
- **The ballast was spent in 14 ms,** between two ticks of the driver. Room is now judged before every round while it is scarce.

## What is left

A full voter that the majority has left behind serves nothing until it has room, though it could forward its reads as a subscriber
does. With a disk that is over half index, that includes any voter that needs a snapshot. The ballast is small, 512 KiB, because promise 5
counts it; if more than half of that is uncommitted when every disk fills, the next election waits for room. On a file system that
keeps blocks for root, a root process can fill it so far that releasing the ballast frees nothing.

## Keys that were refused too early

`--fill --replay 50069`, at `a5da2a6`, failed with "keys are refused too early". We suspected the rule that lets the first voter to reach its reserve stop new
keys. That rule did as it should: one voter really was full. It held the same rows in 478,660 bytes and 238 tables that another held in 352,987 bytes and 103.

A key that falls between two tables gets a table of its own, and compaction joins that to its neighbours only if it counts as small. With the simulator's sizes
a table of one long key did not, for two reasons. Its file repeats the key three times, and so was over a quarter of the largest file on so small a disk.
And it was measured against `table_bytes`, although no table ends by that setting before its first chapter does. Each such table made more gaps for the next keys to fall in.
A table is now judged by what it holds, against the size that tables really reach. The seed then took 698 keys, where it had taken 504. By our reckoning the default
sizes were affected only on disks of a few MiB.

## Elections and full followers

Of the `--fill` seeds below 1,500, six failed with `no progress`: 906, 915, 961, 1079, 1203 and 1337. After other changes they were 358, 795 and 1398. In each, other
programs had filled every voter's disk.

| failure | cause | what changed |
|---|---|---|
| A full follower stops taking entries. | It could hold four tails of log in memory, which with the simulator's settings is less than the others' ballast. | It holds at least 4 MiB. |
| The same. | It cannot acknowledge, so a leader that was probing it began every append at the same place. | The probe begins at the commit index that the follower reports. |
| No leader after a power cut. | The leader learns late that half the ballast is spent. And released ballast and removed files could come back in a power cut, after their room had been taken. | Each voter releases the last third only during an election, in smaller steps, and syncs each release. At the reserve, about an eighth of the ballast may be uncommitted. |
| A voter is stranded. | The others dropped entries that it had only in memory. It then tried again and again to rejoin, which they had no room to record. | With no room for an archive they keep up to three tails for it. It does not rejoin while they have no room. |

We first guessed that futile elections were spending the ballast. They were not: the rounds never got past the pre-vote, which writes nothing.
Our first version also left a follower with a stuck log believing in its dead leader, so it never released its third. A story found that.

Snapshots by files added one more failure, in 10 of 300 seeds. The receipts at the ends of the copied tables made the copy 4% larger than its source, since the simulator's
tables are tiny, and so left no room for repair. They are now cut off. With all but the change to probing, 1,500 seeds passed, before the index and the share store were reworked.

## A voter keeps its index

From `a5da2a6` on, a voter that had waited ten seconds for room for a snapshot gave up its own index and rejoined, if that made the snapshot fit. Voters did so one at a
time, and only while all the others were seated. The mechanism needed three repairs. In `--fill` seed 512, at `bc16393`, a voter gave up its index with 316,792 bytes free, when the
others' indexes had under 8,000, because it decided by a size that was two seconds old.

We have removed it. A voter that is merely behind still has its vote and its log, so it helps to elect a leader as soon as one more server fails. A voter that has
rejoined has neither until its snapshot is installed. The server thus spent one of the F tolerated losses to save the operator some work, and could not know what
else was about to fail. What is left are the ways to get room that cost nothing:

| way | why it is safe |
|---|---|
| It drops the tables that it has copied, and its archive of the log. | Both are copies that nobody relies on. |
| It drops dead shares, and prunes the others. | See the next section. |
| It takes no new shares. | It could not vouch for them, so the other servers already keep enough without it. |
| It asks each source in turn. | Indexes differ by their garbage, so another voter's may fit. |
| If it has rejoined, it removes the index of its former incarnation early. | It can no longer use that index, and it waits until the other voters are a majority without it. |

If none of these is enough, its `status`, `health` and log say by how many bytes the file system must grow. The simulator's ending with full voters used to expect
every voter to recover by deletes alone. It now grows a voter's disk, but only if that voter was left behind before the deletes, if the disks show ten seconds after them that the snapshot
still does not fit, and if the voter says so.

## Dead shares on a voter that cannot catch up

A voter learned of dead packs only from its own index. So one that was full when it left, and whose values were then deleted, came back to a deadlock: it needed room for the
new index, and needed the new index to free room. The same happened with no snapshot, if the deletes lay further on in the log than a full voter can follow in memory.

| option | why not, or what it costs |
|---|---|
| Copy the tables with the pack table first | Tables of every level overlap that range of keys, and there may be no room even for those. |
| Have the ledger follow a relay, as a subscriber's does | The ledger would have two sources, and the snapshot may be older than what the relay has said. A ledger rightly refuses to go back. |
| Ask a peer about each share | It costs the peer one lookup for each pack, where a scan reads thousands of rows together. |
| **Read a peer's pack table in pages, and prune by each page** | The ledger does not hear of it, and goes on vouching for dead packs until it catches up. That harms nothing. |

Each page comes with the set's sessions and floors from the same committed state, and the peer first checks that its history continues the asker's. A share is dropped only if its pack is
not in the page and its batch is decided, which is the ledger's usual rule. Nothing is kept between pages, so any peer can send the next one. A pass over 20 million packs is
about 600 pages (projected), with a pause after each. It runs only while the voter both lags and waits for room.

The share store frees a segment that is partly dead by copying what is left of it. So a disk with no free byte at all gains room only from segments that are wholly dead, until it has room for one copy.

## Disks that were more than full

In seed 0, two of three voters released all their ballast after a power cut, and still had no room for a vote. The simulated disk was at fault. Removed segments of shares had
come back, although other programs had taken their room: a disk of 577,818 bytes held 591,237. No file system can do that, and one with a journal commits a removal before it
uses the blocks again. So the simulated disk now does the same, but only where a power cut would otherwise leave it more than full. We rejected a sync after every removal,
which would cost real servers time to guard against something that cannot happen to them.

## Two failures that had gone unexplained

After the change above no `--fill` seed failed, of 1,920. Nor did 4,000 shortened runs, with 2 s of faults and one part of the ending forced. But an earlier sweep had
shown two other kinds of failure: a wiped voter that never recovered (four seeds), and a full follower that fell behind (one). Those seeds passed at `bc16393`, and
we had recorded neither their numbers nor the build. So we searched for the same failures in the commits before that one. At `a117883`, about 500 seeds showed neither. At
`f50d222` both appear. We infer that the earlier sweep ran on a build of that age, but cannot prove that its five seeds had these causes and no other.

| failure at `f50d222` | what the replay shows | the cause | since |
|---|---|---|---|
| A wiped voter never recovers: seeds 12, 82 and 149 of 150 shortened runs on three servers, each with a disk that fills during a snapshot. | The snapshot is installed, and the voter waits for no room. Its index is no larger than the others', but it has 27 to 30 kB free where they have 48 to 54. Repair needs half the reserve, 33 kB, so its last few packs are never repaired. | The receipts of the copied tables stayed on disk, and the simulator's tables are tiny. | `0747dfd` cuts them off. With that change alone, all three seeds pass. |
| A full follower falls behind: `--fill` seed 187, of 200. | After the power cut, server 2 has entry 119, and drops entry 120 each of the 628 times that entries are sent. Its log holds 6,752 bytes, and it has no room for a checkpoint. | A follower held at most four tails of log in memory, here 4,000 bytes, which is less than the others can log from their ballast. | Since `fade2e4` a full follower holds at least 4 MiB. |

Both causes had thus been removed before anybody asked what they were. Neither is [the deadlock on dead shares](#dead-shares-on-a-voter-that-cannot-catch-up): a wiped voter has no shares,
and the follower's shares were too few to matter.

Our earlier guess for the first was wrong, but it described a real defect. The check for room left out each table's header and receipt, so a copy that fitted only without
them failed near its end, and was made again every two seconds. The check now counts them.

## Keys that outran the measurement of room

In `--fill` seed 405, on a lone voter, one slow flush let clients put some 500 keys while the last measurement still said that room was plenty. A leader paced its log only once room was
scarce, so those entries took so much of the disk that their checkpoint no longer fitted, and deletes were refused. A leader with plenty of room now keeps its log within half a reserve of its
checkpoint. With that change alone the seed runs as before until the bound is reached, and then passes. On a disk of 8 GiB or more the bound is 512 MiB, so only small disks should ever meet it.

## What is still open

A voter that can write nothing is still left behind once the others have logged three tails beyond its checkpoint, if it then restarts.

The check for room does not know the file system's block size. A snapshot that fits to within a block for each table is therefore still copied in vain, until the operator adds the room that the voter asks for.

The steps of this mechanism are in [the design](../../docs/design/disk-space.md#full-voters).
