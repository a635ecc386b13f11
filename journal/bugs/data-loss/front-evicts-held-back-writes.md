# A front with a full spool dropped segments at its limit on connections

**Found by** a model that tested live video, as a lead.

**How it showed.** ffmpeg converted a file during an outage of 20 s, through a front with a spool of 16 MiB and 1,024 open files. It exited with 0, but 668 of its 901 objects were missing.

**Cause.** ffmpeg leaves each segment to its kernel and opens the next connection. At its limit, the front closed the oldest to make room, with their segments unread.

**Two fixes that were guesses.** First the front took no new connection while it held a proven write back. As the backlog drained there were moments at which it held none back, and on a starved machine the test lost a segment or two in one run of three.
It then went on so for 5 s after the last wait. Both looked at the spool, so both still closed an encoder's unfinished uploads when the spool had room.

**Fix.** A front asks about the connection itself. It spares one that has an encoder's write under way, or a request that lies unread in its socket. The connection's own task judges that, so it is never caught between reading a head and understanding it.
While most connections are spared, it also keeps those that have had an encoder's write, or are under a second old. If no other is left, the kernel queues 4,096 more, and after that an encoder cannot connect. A connection that has had a stranger's write refused is spared no more.

**A third guess.** At first it closed none at all while most were spared. With 70 uploads among about 100 connections, idle strangers then kept the rest, and no new encoder got in
(`idle_connections_make_way_though_encoders_have_over_half_of_them`).

**Cost.** New connections for reads wait too, while encoders' writes use up the connections. So a valid token can keep a front's other clients out, as it can by filling the spool.
A wrong token is spared until a server has refused it: for about a second, or through an outage.

**Tests.** `a_full_spool_loses_no_segment_though_more_wait_than_the_front_has_connections`, `no_segment_is_lost_at_the_limit_on_connections_though_the_spool_has_room` and `unfinished_writes_with_a_wrong_token_keep_no_connection_from_others`.
