# Behind a deep queue, a front sends each write three times

**Found by** a model, as a tester.

**How it showed.** Four ffmpegs used 60% of an uplink whose queue held a second. Through a front, their playlists were 52 s behind after 100 s, and without it 4 s.

**Cause.** Health checks waited in that queue, behind the front's own uploads. After 500 ms each server counted as silent, so each write went to further servers, which kept the queue full.

**Fix.** When a check is late, the front sends three servers a request that they refuse without asking the cluster. The server is silent only if its check takes three times as long again as the quickest of those.

Their health checks would not do, since in an election all are late. Nor would the kernel's round trip or a handshake, which do not see a queue behind a proxy.

**Cost.** If no server answers at all, they count as silent after 8.5 s, and not 0.5 s. Those requests show as 400 in the servers' metrics: one front sends three whenever checks are late, and three more each half second until one is answered.

**Test.** `behind_a_deep_queue_no_server_counts_as_silent_and_few_segments_are_sent_twice`.
