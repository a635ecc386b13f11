# A reload or a graceful stop of HAProxy lost encoders' writes

**How it showed.** HAProxy 2.6.12 was stopped gracefully while 20 writes were arriving, as a DASH encoder's next segment always is. None was stored. Of 3,416 writes that were sent during 20 reloads, 72 were lost. nginx lost none in either case.

**Cause.** HAProxy [hands such a write to itself](haproxy-skips-retry.md), through a second port.

1. A process that is stopping has closed that port.
2. In a reload both processes listen on it for a moment. If the old one took the new one's connection, it closed it under the next writes, and those were not sent again.
3. Without its master process, HAProxy also drops the connections that the old process had yet to accept. The guide ran it that way.

**Fix.** A process that is stopping sends its writes straight to the servers, and a handover that gets no answer is repeated. The guide runs HAProxy with `-W`. All 20 writes were then stored, and all 9,272 that were sent during 126 reloads.

Under such load the old process still sometimes ends with a segmentation fault, as it did before. Its core dumps show that it is then in `deinit`, after its last connection has ended.

**Cost.** One more buffer for each write of an encoder. The configuration must be printed again. A stopping process could at first [make no second attempt](stopping-haproxy-skips-retry.md) if a server failed just then.

**Test.** `a_write_that_is_arriving_outlasts_a_graceful_stop`. The second cause depends on timing, and has no test.
