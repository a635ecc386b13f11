# If every disk was slow, nobody was elected

**How it showed.** On real sets of 3 and 5, every sync took 200 to 600 ms. When F followers froze, or came back, up to nine terms went by without a leader, and once there was none for over 25 s.

**The cause.** A candidate syncs its vote, and then a voter does. The next candidate stood after 600 ms regardless, and overtook it. That was always so: `16c6663` stalled for over 45 s with syncs of 800 ms.
But it took a leader's failure, and since [quorums are named](../../decisions/quorums.md) a follower's is enough.

**The fix.** A voter whose last two syncs each took over 140 ms does not stand for four times that, or 5 s at most, after a term begins or it first grants a pre-vote in one. Quicker disks see no change.
A timeout that doubles with each failed term was rejected by reading: twelve leaders that freeze as they win look the same, and would overrun the 20 s.

**A second cause** (`SCENARIO=5:1`). Pre-votes and their grants queued behind unrelated writes of 800 ms, which undid the turns of 40 ms, so three survivors split the vote term after term.
A voter whose syncs are slow now sends both at once, unless its present write has taken over twice as long as usual.

**Two more causes** showed when the ticks were shifted by microseconds. The voters' allowances ended together, so all stood at once; they now keep their turns.
And a voter judged its disk by two *finished* syncs. If the disks had only just become slow, a candidate gave up during its own first sync, and two terms went by. The longest write since the term began now counts too, finished or not.

**The last cause was not in the election.** Five of 40 seeds on five servers still failed, all as the frozen servers came back. Each of those retracts its acknowledgements, which took up to 13 s to be ordered.
Meanwhile it took shares, so writes counted on it, were refused after the retraction, and had no time to be ordered again within their 8 s. Two such servers spoiled two attempts.
A server that has been out of contact now refuses clients' shares until it has retracted, if a majority of others can take them. A restarted one still takes them, since every start retracts.
Our first version refused until the pack table had been loaded too, and after a restart as well. Voters that restarted together then took no write, which an existing scenario showed.

**What is left.** With 800 ms for every disk operation and `SCENARIO_SEEDS=40`, 10 of 960 waits are 12 to 14 s, and the rest under 8 s. An attempt that misses its 8 s is followed by one of 5.
On real servers, a write and a read after the freeze take up to 8 s with syncs of 400 ms, and 13 s with 800 ms. The read is 2 s of the former, where `16c6663` took under 0.1 s.

**The test.** `quorums_change_in_time_though_every_disk_is_slow`, in which all ten seeds failed before.

## Reads after a freeze

With 400 ms for every disk operation, a read that begins as F followers freeze took 3.1 to 3.9 s in six seeds, where the manual says 1.5. By reading, a bare majority first [names its quorum](../../decisions/quorums.md) in a new term.
Votes and an entry are synced one after another before a read is confirmed. `16c6663` named no quorum, and so could lose writes to one old disk. We know no safe way around those syncs, and tried none.
A trace of run 3:0 has 0.3 s until the leader stands again, 1.6 s for the votes and the notice, and 1.2 s from then to the answer.
To fit 1.5 s, the two votes' syncs would have to overlap each other and the notice, and a leader would have to confirm reads before it has committed in its term. Each changes a rule that safety rests on, and none was built at first.
`reads_go_on_when_followers_freeze_beside_slow_disks` is expected to fail.

## Overlapping the syncs

[A patch](../../patches/overlapped-election-syncs.patch) has both changes. It is not applied.

A vote counts only when its voter has said that it stands, after the canvass. So in the patch the request and the vote leave at once, and that last answer waits for the disk.
A candidate takes office only once its own vote is there too. No message changes. A new leader also confirms reads as soon as all that it has inherited is committed.

| a read that begins as F followers freeze, with 400 ms for every disk operation | seeds | wait |
|---|---|---|
| without the patch | 6 | 3.1 to 3.9 s |
| with it, after a second without entries | 57 | 1.14 s at most |
| with it, and a write under way | 3 | 1.92 s |
| both again, after unrelated changes to the servers: a quiet second | 24 | 1.13 s at most in 21, and 1.9 s in 3 |
| a write under way | 12 | 2.3 to 3.1 s |

An independent reading found no flaw in its safety, and the model's runs that lose such votes in crashes pass. But its own test failed in those three seeds, and we have not found why the last row grew.
A quiet second probably does not show that no record of the servers' own begins in the next. No planted flaw shows that the model needs the wait for the disk.

The first version let a candidate take office only while it had no write pending. With syncs of 800 ms nobody was elected for 17 s, probably since the log drops old entries in writes of its own.

**Its cost.** A voter whose disk hangs at that very moment still grants its vote. If the quorum needs it, the others then wait out a notice before another stands.

**What it leaves.** A leader that has gone back in time cannot know whether its later self committed the write that was under way. So reads wait until the new term has committed it.
