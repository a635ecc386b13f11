# Histories that diverge

**What holds now.** More than F failures can fork the history, and we cannot prevent that. Every Raft message carries a hash of
its sender's committed history. Voters that see two different histories halt and keep their files, and an operator chooses one
with `format --abandon-history`. The election rule that the last section mentions has been replaced by
[recovering before voting](recovering-before-voting.md).

## The problem

One old disk and F silent voters are F+1 failures, and look exactly like a restart with F down. The running majority then commits a
second history. When the sides met, the true one was overwritten by a snapshot or left failing `health`, while `status` said
`settled`. We cannot prevent the fork, but we can notice it and destroy nothing.

## Telling two histories apart

| option | what is wrong with it |
|---|---|
| Compare the term of the last committed entry. | Both sides start from the same term, and so usually choose the same next one. Raft then takes their logs for equal, and splices them. |
| A hash chain over all entries. | Two servers are seldom at the same index, and the chain's earlier values are gone with the compacted log. |
| **Each leader first commits a random number, and the state keeps a hashed list of those.** | At first it remembered only 1,024 epochs; [now it keeps all](../bugs/data-loss/old-fork-goes-unnoticed.md). |

All the entries between two items of the list come from one leader, so one item stands for any index in between. The list is in the
replicated state, and so survives compaction and travels with snapshots.

We first meant to compare histories in pings. But a Raft message can overtake the ping that would have stopped it, so each Raft
message carries the end of the list, which is about 16 bytes. The comparison uses what is committed, not what is applied. That showed
another gap: a follower saved its commit index only with the next entries, so the last writes before a crash looked uncommitted, and
could be replaced in silence. An idle log now saves the commit index after 60 ms.

## What else could mix the histories

- **Subscribers** drop shares that the pack table does not list. One that turned to a relay of the other side would have dropped the
  true history's shares. It now saves the end of the history that it has followed, and the relay checks that.
- **Pack names** are made of a session's Raft index and a sequence number. Both sides open sessions right after the fork, at the
  same indexes, so two different packs could have had one name and valid checksums. Sequences now start at a random number.

## The way out

A halted voter shows both histories to the others, so that whoever has part of either halts too. We considered letting the side with
a majority go on. But that side is the one that lost acknowledged writes, so an operator must choose.

The true side has only F voters, and no majority. `format --abandon-history` gives a voter of the other side an empty log under its
old identity. That is simply a very old disk, and [the election rule](restarts.md) then picks the most complete log.
