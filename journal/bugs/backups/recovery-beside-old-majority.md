# A recovery went ahead beside an old majority that was still serving

**How it showed.** With the report of one stopped voter, `cluster recover --yes` wrote its plan while the other two were taking writes. Those writes would all have been lost.

**What cannot be fixed.** F+1 old voters that hear no recovered server see just what they would see with F voters down, when they must serve. So no rule on the servers can stop them.

**Fix.** The command asks each voter for something that needs a majority, and refuses if one answers, whatever its options. It then counts the voters that are not known to have stopped. A report shows that its voter has, unless it is
that of an empty replacement; on loopback, so does a refused connection. On a network that proves nothing, since a firewall may refuse for a server that runs. If the rest are a majority, the operator must add `--fenced`.

Asking for `--fenced` always would be simpler. But it would break the scripts of those who can show that every voter has stopped, and an option that is always needed is soon given without thought.

**Cost.** Up to 5 s, if a voter does not answer.

**Test.** `a_recovery_refuses_while_an_old_majority_serves_and_asks_if_one_may`.
Its last check is expected to fail: voters that were only frozen acknowledge a write after `--fenced`.
