# A front with a full spool dropped segments at its limit on connections

**Found by** a model that tested live video, as a lead.

**How it showed.** ffmpeg converted a file during an outage of 20 s, through a front with a spool of 16 MiB and 1,024 open files. It exited with 0, but 668 of its 901 objects were missing.

**Cause.** ffmpeg leaves each segment to its kernel and opens the next connection. At its limit, the front closed the oldest to make room, with their segments unread.

**Fix.** While it holds back a write whose credential a server has accepted, a front at its limit takes no new connection. The kernel queues 4,096 more, and after that the encoder cannot connect.

**Cost.** New connections for reads wait too, but only while the spool and the connections are both used up.

**Test.** `a_full_spool_loses_no_segment_though_more_wait_than_the_front_has_connections`.
