# A copy of the index over a slow link never ended

**Found by** a model, as a tester. `f2a1a64e` has the bug too.

**How it showed.** A voter that had lost its disk stayed `recovering` behind a link of 12 Mbit/s. It had received 181 MB of an index of 38 MB, and kept none.

**Cause.** Six chunks of 1 MiB were under way, and each request was given up after a second, and repeated. Its reply crossed the link all the same, and was thrown away. The copier took its own queue for the source's silence.

**Fix.** A late reply counts. While replies keep coming, nothing is repeated and no attempt is used up. After a silence, a request is repeated only once an echo has shown that its reply is not on the way.
Our first try sent echoes for every late chunk, ten a second, which filled the scenario's tiny link. A tester then found that the attempts ran out at 2 Mbit/s, since a reply did not renew them. We first let a reply reset the wait too, which sent more echoes again, and failed three of the scenario's ten seeds.

**Cost.** A request that is lost while others are answered waits until they pause. A link that needs over 10 s for one chunk, under 1 Mbit/s, still fails.

**Test.** `a_copy_over_a_slow_link_fetches_each_chunk_once`.
