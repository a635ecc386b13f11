# Restarting without trusting a disk

**What holds now.** The election rule that this entry chose is gone. It could lose data and could wait for ever, and
[recovering before voting](recovering-before-voting.md) has replaced it, and the witnesses too. Two sections still hold, apart
from what they say of those: [the end of the Raft log](#the-end-of-the-raft-log), and [the found disk](#the-found-disk).

## The problem

Outside testing lost acknowledged writes with every server up. Twelve servers were down while thirteen took writes. One of the
thirteen was rolled back by under a second, all thirteen were killed, and all 25 were started. The old disk made a majority with the
twelve that had been away. That is one failure, and the promise allows twelve.

[The witnesses](old-disks.md) were meant to stop this. They remember how far each peer's log has got, but save that once a second,
so a crash of all makes them forget exactly what is needed. Our simulator had excused this: it rolled a disk back only after the
witnesses had saved their evidence, which is the server's own rule used as the test's.

The same testing found two outages. One start with `index/` missing removed every identity. And a found disk was deposed by the
request to rejoin that its server had made while the disk was missing.

These are questions of safety, so the options were settled by counterexample, and have no figures.

## Electing a leader

| option | what is wrong with it |
|---|---|
| Witnesses sync what they see before relying on it. | A second sync in every round of Raft. And only the leader sees a follower's acknowledgement, so the evidence has one copy. |
| A restarted voter asks everyone for their last log entry once, and votes for no candidate below the greatest. | If the holder of the greatest then dies with an uncommitted tail, nobody can ever be elected. |
| The same, with the reports kept fresh by pings. | A paused leader wakes with the old disk's forgotten acknowledgement in hand. It commits with voters that had reported a moment earlier. Also, the old disk can still vote twice in a term. |
| Each server has its own terms, as in Paxos. | It stops the double vote only, and the Raft library cannot skip terms. |
| Each vote lists the runs of all servers that the voter knows of (crash vectors, Michael et al. 2017). | It is correct without a clock. But runs would need an order that survives a rollback, and a partial partition can block elections for good. |
| **The candidate decides: if it needs a restarted voter, every reachable voter must grant its vote.** | It waits for the silence limit when servers are down. |

The last option came from noticing that an answer to a request for a vote already says all that is needed. The voter has durably
entered the new term, so it helps no earlier leader. It refuses if its log is more complete, or if it has voted for another. So the
rule needs no new message, only one bit in each vote. It is applied to pre-votes too. Otherwise each candidate with a short log
would raise the term and restart everyone's timer, and the voter with the best log might wait for 25 rounds.

Two gaps were left, and each has a rule of its own.

- An old disk has forgotten a term, and acknowledges the appends of a deposed leader that was among those away. No election is
  involved. So a server learns its peers' terms before it takes any part in Raft.
- A candidate is granted a vote and is then paused. The voter comes back on an old disk, gives the candidate up as silent, and helps
  the old leader to commit. So a candidacy lapses after the silence limit. This is the one use of a clock's reading. A second round
  of requests would do without it, at the price of a round trip in every failover.

A review found a third gap. The lapse protects only against a voter that waits out the silence limit, and one that hears F+1 running
peers does not wait. Those peers intersect every quorum that is complete, but the candidate's may not be complete yet: its last request
can still be on its way. The simulator showed a forked history with one old disk, and nobody out of reach for 5 s.

| option | what is wrong with it |
|---|---|
| Every start waits for all peers, or for the silence limit. | Each step of a rolling restart takes 5 s longer while any server is down. |
| The candidate confirms its votes in a second round. | Every failover takes another round trip. |
| **A vote names the run in which its voter knows each server. A vote on whose run the others disagree counts as a restarted voter's.** | A granted vote grows by about 11 bytes for each server. |

These are the crash vectors of the first table, without their two faults. Runs need no order, since any disagreement is enough. And a
disagreement blocks nothing, since the candidate can still win by hearing everyone who can be reached.

## How long to wait

Our first draft counted silence from the server's own start. A server that starts a minute before the rest would then have given up
on all of them, and gone ahead with the first twelve to appear. Silence now counts only while a majority is present, and in ticks,
so that a pause of the waiting server does not count.

The limit is 5 s. It is paid after a restart with F servers down, and after a power cut from which some do not return. A rolling
restart does not pay it, since F+1 answers from running peers are enough, and a failover does not, since those voters have caught
up. A peer that pings but never answers is given up after 30 s, or one server in a crash loop could stop a cluster from starting.

At first a peer without a disk was not waited for at all. But a volume that is a second late looks the same as a lost one, and its
server would then have rejoined the old disk's majority, and replaced the only true log. Such a peer now counts as silent.

## The end of the Raft log

A bad last frame may be a torn write or an acknowledged one that has rotted. The election rule makes either safe within the bound.
To tell them apart more often, the log now writes an empty frame after each sync, as the persist records of Alagappan et al. (FAST
2018) do, and each commit records how long its file already was. The extra frame costs one write and no sync.

## Doubtful files

The identity used to be removed at the first sign of damage, so that a restart would not use the files again. Now nothing is removed
until a rejoin record has committed, which shows that a majority exists without this server. Until then the directory is loaded again
every second. Damage that is found while running leaves an empty file, `suspect`, and the next load then checks every byte of the
index. The mark of an old copy lies inside `raft/`, so that it goes away with the old copy.

## The found disk

Our earlier fix made the sponsor wait for a majority before proposing a rejoin. But the found disk is what brings the majority back,
so the fix only moved the race. Checking that the asker is still without a disk narrows it, and cannot close it, since the record may
already be in a log. The real mistake was that a superseded incarnation stopped at once, although its disk was sound and Raft still
counted its vote. It now votes until F+1 other voters have their seats. Witnesses therefore keep a count for each incarnation.

## What a second reading left

An independent reader noticed three more things, which we mended without having reproduced them. The notes `witness` and `diverged` were
read only once, and so were missed if the whole volume was mounted late. A witness that came back could condemn old disks that had caught
up meanwhile, and enough of those would have cost the majority; such a disk is now only suspect, and is taken back if it is needed. And a
late ping from an ended run could pass for the present run in a vote. Our first mend for that refused the ended run's frames, and 4 seeds in 1,000
showed that a late frame from a run never heard before then had the present run refused for good.
