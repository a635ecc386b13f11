# The Raft log: one frame a commit, linked segments, zeros ahead

**What holds now.** Each group commit of the Raft log is one frame, one write and one sync. Segments are linked to each other, and
zeros are written ahead so that most syncs need not change a file's length. The gap under "What it cannot see" has
[since been narrowed](restarts.md#the-end-of-the-raft-log), and a voter that has lost the end of its log
[recovers it before it votes](recovering-before-voting.md).

**Problem.** The log's sync is on the path of every write, and after a crash the log must tell a torn write, which is
harmless, from damage, which is not.

## Making the sync cheap

Every write waits for a majority's log syncs, on disks that are busy with shares. A sync after an append
must also record the file's new length. We timed `pwrite` and `fdatasync` of 2,000 bytes, with four writers
of each kind at once for 4 s, on ext4 without a journal on a virtual disk. "Busy" adds twelve writers of
synced 256 KiB appends, 1,009 MiB/s in all. One run; times in ms.

| | quiet: median | mean | p99 | busy: median | mean | p99 |
|---|---|---|---|---|---|---|
| append | 0.43 | 0.47 | 0.98 | 2.13 | 2.99 | 15.2 |
| after `fallocate` | 0.34 | 0.38 | 0.88 | 1.99 | 2.85 | 14.7 |
| over a file of zeros made beforehand | 0.25 | 0.28 | 0.72 | 1.76 | 2.58 | 13.1 |
| over zeros written 256 KiB ahead, their cost included | 0.25 | 0.30 | 0.90 | 1.33 | 1.97 | 12.0 |

We write zeros ahead, in the same call as the commit that outgrows the file: a third off the mean, with no
spare files to keep. The step is 128 KiB rather than the 256 measured, to keep an idle log small. The tail
belongs to the disk's queue and hardly moves. The price is writing up to twice the log's bytes.

## Telling a crash from damage

A voter that forgets a commit can lose acknowledged writes, so only what a crash can do is forgiven.

- **A commit is one frame.** However its sectors are torn or reordered, it is whole or absent, and a good
  frame after a bad one can only be damage. A frame for each entry would have made that ambiguous.
- **A finished segment ends in a link**, written after the next file's name is durable and before any
  commit in it. Without links, losing the newest file would look like an older, healthy log. A manifest
  would do the same for one more sync.
- **Each commit repeats the ballot, the base, the progress and the first live segment**, some 20 bytes.
  Compaction then only removes files, and need not sync the removals.

Starting a segment costs two more syncs, so segments grow with the log, to an eighth of it, between 256 KiB
and 16 MiB. A fully compacted log takes 256 KiB at most.

## What it cannot see

Rot in the very last commit, or a newest segment cut short, looks like a torn write when the log is opened.
Progress then goes backwards, and it is for the other servers to notice. While running, the scrub sees both.
