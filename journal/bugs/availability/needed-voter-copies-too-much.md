# A majority waits while a voter that it needs copies what it has missed

It is open. Nothing is lost, and no answer is wrong.

**Found by** a model that read the code, as a tester. The model that fixed [the wait for the applier](returned-voter-stalls-the-majority.md) showed it in the simulator.

**How it shows.** F voters are down, and one of the rest has just returned. Nothing is served until that one has *stored* all that it has missed: the log, at the pace of the slowest link or disk on the way, or else a whole index.
That can take longer than the 20 s of promise 4. Its own clients also get 503 until it has applied it all, though those of the other servers are served by then.

On 25 real servers behind links of 1 Gbit/s, eight minutes of 30,000 writes a second [took 25 s](../../runs/a-needed-zone.md).

**Cause.** A Raft log has no gaps. So a voter cannot acknowledge the newest entry before it has all earlier ones, or a snapshot in their place.

**What is left to try.** It is not impossible. The voter could begin a second log at the leader's commit index, vote with that, and fetch what lies before it later. Every majority has a voter with each earlier entry.
But such a voter can win an election and be unable to feed anybody, so elections, restarts, rejoins and `cluster recover` all change, and the model checker with them. That was not begun.
Its clients could be served as a subscriber's are, through another voter.

**Test.** `a_majority_serves_in_time_although_one_of_its_voters_needs_a_whole_index` is an expected failure.
