# Recovering before voting

**What holds now.** Any restarted voter may be running on an old copy of its disk. So it takes no part in Raft until it has
learned what it may have forgotten, from the leader or from a majority of the voters. Elections have no special rule, apart from
one more round trip. [The last section](../../docs/design/elections.md#a-restart) has the steps.

## The problem

[The earlier rule](restarts.md) said that a candidate which needs a restarted voter must also be granted the vote of every voter that it can reach.
Aimed tests of `80c4248` broke it in two ways.

1. **The candidate was the judge, and may be the faulty one.** A server with an old disk and no link to the other holders gave up on them, and was elected by those
   that had been away, although they heard the holders. That is one faulty server, and it forked the history in 30 tries of 30.
2. **The fullest log had a veto.** Its owner had to win, even if it was in a crash loop or took seconds for each sync. A sound majority then stayed without a leader for as
   long as anyone watched. Each timer that was meant to end such a wait could be reset by some pattern of restarts.

The simulator had excused the first, because it counted as faulty every server that the old disk could not hear. [It now counts](aimed-faults.md) from its own record.

## The options

These are questions of safety, so they were settled by counterexample, and then [by a model checker](model-checking.md).

| option | what is wrong with it |
|---|---|
| Every voter waits for all the others before it votes, in each term that needs a restarted voter. This is the view change of XPaxos, and was our first plan. | It is safe. But each failed term costs the deadline again, so a sick candidate that wins and dies, or a split vote, costs 5 s each time. Twenty seconds allow three tries. |
| The same, but a voter's wait is good for later terms too. | A leader may commit meanwhile, and one of its voters may then be rolled back. The wait must be newer than the restart, so it belongs to the restart and not to the term. |
| No fetching: after the deadline, accept the second fullest log, a second later the third, and so on. | Safety would rest on a sound server winning within its second while twelve others disturb it. Twelve sick servers also use up the twenty seconds. |
| Fetch the whole of the fuller log. | A voter that was away for hours needs a snapshot first, so no deadline can tell a sick source from a large transfer. |
| **Recover once for each restart, and fetch only the uncommitted tail. Then elect as in plain Raft.** | Voters may hold a tail that they cannot append yet, and must hand it to candidates. |

The last option makes a failed election cost what it costs in Raft, a few hundred milliseconds. It needs no transfer of unbounded size, because a leader keeps its
uncommitted entries under 16 MiB, and because some sound voter has all the committed ones. That voter can append any tail, so it can always be elected.

## What each part is for

Each has a planted flaw that removes it, and a counterexample.

| part | without it |
|---|---|
| The findings of a majority, and not the restarted voter's own (`InquireAlone`) | Problem 1. |
| The tail (`IgnoreFullerLog`) | The old disk votes for a candidate that lacks what it acknowledged. |
| An inquiry moves every voter to an unused term (`InquireWithoutFence`) | A paused leader wakes with the forgotten acknowledgement in hand, and commits with voters that answered a moment earlier. |
| A candidate asks again, and the same runs must answer (`CountForgottenVote`) | A paused candidate wakes with a forgotten vote in hand. The voter has helped the old leader to commit meanwhile. |

We first thought that any second round of votes would do. It does not: with two old disks in turn, each round can count a vote that is forgotten, and no majority is ever
in the new term at one moment. So the second round must come from the same runs. The earlier entry rejected a second round for its round trip, which is under a
hundredth of an election timeout on a local network.

## What went

| mechanism | why it is not needed |
|---|---|
| Witnesses, their file and its timer, and the stamp on every message | Safety never rested on them. An old disk is now repaired in place, so nothing needs to recognise it. |
| The mark `raft/outdated`, accusations, and taking the mark back after a fork | The same. |
| The start-up check by pings, with its own limit for subscribers | Recovery learns the term. A subscriber has no vote, and [retracts its acknowledgements](retractions.md) instead. |
| The vector of runs in each vote, the flag for having caught up, the lapse of a candidacy, and the last call | The second round replaces them, and needs no clock. |
| Two kinds of patience for each peer, which restarts and refusals could reset | An inquiry has one deadline. |

Three timers are left, all multiples of `silence_limit_ms`: the deadline, twice that for a voter that pings, and a fifth of it as the time for which a voter puts off leaving
a term in which it has voted, so that an election can finish ([its canvass not counted](../bugs/data-loss/crash-loops-outrun-canvass.md)). We gave up one thing. Beyond the fault bound, a witness could sometimes stop an old disk while all the other holders were down. Now that always forks
the history, which [is loud](divergence.md).

## Wrong guesses

- **That a restarted voter could ask F+1 peers for their terms,** as Viewstamped Replication does. With three servers and one broken link it hears only the leader, and would wait for ever.
  So the leader asks the majority, as it does for a read.
- **That a voter which has a leader could answer an inquiry with "busy".** The inquirer cannot take that for silence, so a sick voter could say it for ever.
- **That the sound servers can always reach the leader.** A leader needs only a majority, which may be twelve faulty servers and one sound one. The stricter simulator showed the other sound servers
  refusing every request. Handing over to a better-connected voter would need everyone to agree on who is faulty, and the bound leaves that open. Passing the messages through the one sound follower needs no such agreement.
- **Four mistakes in the first draft,** which the author of the model checker found by reading. Ten dead peers with fuller logs could take every turn to be fetched from, and so starve the only sound holder.
  A restarted voter kept findings whose tail had been lost in a crash. An inquirer that heard no answers raised its peers' terms in every tick. And a new leader would not confirm its lead before its first commit,
  for which it might need the restarted voter.
- **That the inquirer could decide when to leave an election in peace.** The inquirer may be the faulty one. The model showed a half-deaf voter in a crash loop spoiling every election, so the voter that is asked now protects itself.
- **That the same servers are faulty throughout a recovery,** as XPaxos assumes of a view change. Our bound counts only those that are faulty at one moment. The model cut off two voters in turn, each for a whole deadline, and
  both reported that there was nothing to learn. An inquiry therefore stays open after its deadline, and offers whatever it finds to all the voters.
- **That no faulty minority can reset the deadline.** F faulty servers and one sound voter make a leader, which may vanish before it has helped the restarted voter. A link that worked for 60 ms in every
  2 s kept two sound servers of three from serving for 20 s, in 12 runs of 20. So an inquiry gives way to a leader only once. Its holder then stays out of Raft until the restarted voter has recovered, for 11 s at most.
  Refusing only votes did not help, because the leader's late heartbeats revived it. Nor did waiting only for one's own findings, because the restarted voter's deadline was reset too. The price is that
  a voter which can talk but never recovers could make one failover take those 11 s, until [the rule was changed](../bugs/data-loss/abstaining-blocks-elections.md).

## Files that are out of sight

A running voter that missed `raft/` for a second used to restart, and ask to rejoin before it looked again. The rejoin replaced its intact log and index. On F voters, with one real loss,
that ended the cluster. We had preferred the rejoin because checking a large index takes long, which is to say that the server made itself one of the F to save time.

It now looks first, goes on looking for 5 s before it asks, and looks once more before it replaces anything. Even then it keeps a sound index, which saves the snapshot and leaves
`cluster recover` one more survivor. And if the old log comes back after all, the server votes with it as its former incarnation for as long as the others need that.

We considered dropping the Raft id of each incarnation, since an empty disk is only the oldest of old disks and could recover in the same way. That would remove learners and joint changes.
We kept them, because they stop two machines from voting in one seat without relying on certificates, and they keep a cluster of empty disks from starting afresh.

The steps of this mechanism are in [the design](../../docs/design/elections.md#a-restart).
