# A front with a full spool dropped segments at its limit on connections

**Found by** a model that tested live video, as a lead.

**How it showed.** ffmpeg converted a file during an outage of 20 s, through a front with a spool of 16 MiB and 1,024 open files. It exited with 0, but 668 of its 901 objects were missing.

**Cause.** ffmpeg leaves each segment to its kernel and opens the next connection. At its limit, the front closed the oldest to make room, with their segments unread.

**Fix.** While it holds back a write whose credential a server has accepted, a front at its limit takes no new connection. The kernel queues 4,096 more, and after that the encoder cannot connect.

The first fix left a gap. As the backlog drained, there were moments at which no write waited for room, and the front then closed connections whose segments it had yet to read. On a starved machine the test lost a segment or two in one run of three. So the front now goes on so for 5 s after the last wait.

**Cost.** New connections for reads wait too, but only while the spool and the connections are both used up, and for 5 s after that.

**Test.** `a_full_spool_loses_no_segment_though_more_wait_than_the_front_has_connections`.
