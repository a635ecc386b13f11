# Voters that were still loading were overruled by one old disk

**How it showed.** F voters were down while the others took writes. All were killed, one holder went back to an old snapshot, and all were started together. The other holders took 14 s to open their shares.
After 10 s the rest went on without them: reads were stale, acknowledged keys gave 404, and a position was given twice.

**Cause.** A voter read its Raft log first, but said nothing of it until its shares and drives were open. A running voter with a slow disk or a long tail could be overruled in the same way, although it knew the writes to be committed.

**Fix.** A voter offers its commit index as soon as it has read its log, which needs no sync, and its whole tail once its index is open. Every voter also answers an inquiry at once with its commit index.
That is a tail with no entries, so the existing rules do the rest: whoever holds it votes for no shorter log. Within the bound it is no veto, since a sound voter has every committed entry.
An uncommitted tail still counts only once it has arrived.

**Cost.** A voter reads its Raft log twice when it starts. There is one more kind of message. Beyond the bound, the cluster now waits for a holder that it has heard, where it used to fork.

**Test.** `a_holder_whose_shares_are_slow_to_open_is_not_overruled`, and in the model `a_loading_holder_is_not_overruled` with the flaw `KeepCommitsQuiet`. The model's ailment `Loading` shows that there is no veto.
