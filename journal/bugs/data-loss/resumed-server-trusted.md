# A server that was resumed with its memory was trusted as it was

**How it showed.** A paused process stood in for a snapshot of a virtual machine, while a copy of it ran on. When it was resumed it voted with its old log, and the history forked with only two of five servers faulty.
A server of another set was called `up` without the shares that its copy had acknowledged, so one more lost disk lost them. Two machines with one id ran side by side for as long as we watched.

**Cause.** Only a start made a voter recover, or a server retract its acknowledgements. Peers forgot which runs they had seen replaced.

**Fix.** `core/src/recovery/continuity.rs` has the rules.

- A silence of 2 s, another run, or the loss of all connections is a *break*. No Raft message passes after one until both ends have had a round trip with F peers that they never lost, or have begun to recover as after a restart.
  It takes F, and not one, because up to F servers may be resumed together with their connections to each other.
- Every frame names its sender's run and its count of pings. Those of a run that has been replaced are dropped, and so are Raft messages with a count that has gone back.
- A run restarts when a peer has heard a later state of it. If its successor is still running, it exits for good, unless [only it can be dialled](../availability/unreachable-clone-survives.md). If it cannot hear that, the successor does.
- A server that finds a retraction in the log which it did not make retracts too. The second time, it exits.

We did not restart the process at every doubt, since opening the shares may take an hour, and a partition would then cost that. Nor is one lost connection a break: with F servers down, each reset would cost 5 s.
A server that is short of witnesses only because it has just lost their connections gives them half a second to come back.

The simulator found one bug in this fix. A voter that doubted itself while it copied a snapshot took the snapshot's sender for its leader, and so never asked to recover. It now forgets that leader (`a_receiver_that_doubts_itself_during_the_copy_recovers_afterwards`).
The flaw `TrustOldEchoes` switches these rules off, since they stop a leader that has been paused for long before it can serve a stale read.

**Cost.** A server that has been paused or cut off for 2 s is `recovering` for a moment afterwards, and its uncommitted packs lose its acknowledgements. At first the rest also [waited 5 s for any voter that was down](short-freeze-is-a-long-outage.md).
Frames are about 11 bytes longer, and each takes one more lock.

**Test.** `a_resumed_voter_does_not_vote_with_its_old_log`, `a_resumed_server_is_not_up_until_it_has_the_shares_that_its_clone_took` and `of_two_machines_with_one_id_one_stops`.
The model has `a_server_that_is_resumed_with_its_memory` and `up_to_f_resumed_servers_doubt_themselves_before_they_are_heard`, and the simulator `a_voter_that_is_resumed_with_its_memory_loses_nothing`. Both catch the flaw `TrustResumedRun`, and so does the random schedule `ResumedServers`.
