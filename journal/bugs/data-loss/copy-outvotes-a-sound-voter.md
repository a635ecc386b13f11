# A copy of a wrong index outvoted the sound one

**Found by** a model that tested the comparison of voters, by reading. Another reproduced it with three servers.

**How it showed.** Two voters differed, and the third had lost its disk. It copied the index of one of them, and those two then stopped the other. So chance chose which state was served, and the runbook said to empty the other.

**Cause.** [The comparison](../availability/voters-are-never-compared.md) counted each voter as a witness, although a copy has its source's errors.

**Fix.** Before a voter or an heir installs a copy, it saves its source in `copied-from`, and gives that with its digests. To outvote anybody, or to end a tie, a digest needs a majority of the voters and of the witnesses.
A copy and its source are one witness. If they differ from each other, that arose after the copying, so the plain majority decides, as it must after a recovery.
The note goes once a whole pass has agreed with such a majority. Until then the slices follow each other without the pause of five seconds.

| way | verdict |
|---|---|
| Compare a source whole before it may be copied. | That takes hours with a large index, and for ever with F others down. |
| Give a copy no vote until it has been compared. | After a recovery or a move nearly all voters are copies, so one flipped bit would stop them all. |
| Count witnesses. | Chosen. Nothing waits while the digests agree. |

**Cost.** In a set of three, a difference in the third voter stops all three if it comes within two passes of a copy, since nothing shows which side is right. One more sync for each snapshot, and about nine times the hashing during those passes, by arithmetic.

**What it does not cover.** Copies that an earlier release made, and a note that found no room before a restart.

**Tests.** `a_voter_that_copies_one_side_of_a_tie_does_not_decide_it`, and `a_copy_that_has_been_compared_whole_helps_to_outvote`. The model checker has no rows, so `no_two_copies_let_one_voters_error_outvote_a_sound_voter` tries every pair of copies among three and five voters instead.
