# Behind a slow link that was not paced, repair stood still

**How it showed.** Five servers had links that `tc` held to 30 Mbit/s, and no pace, and two disks were replaced. Nothing was repaired in 100 s, while 900 MB crossed the links.
A server has no pace, or too high a one, if its link is too slow to be measured, if it has slowed down since, or if `link_mbit` is wrong.

**Cause.** [A background call is waited for](repair-times-out-behind-a-link.md) while it is known to be under way. But a frame counted only while it was in the server's own paced queue.
Here the frames waited in their connections, so every call timed out, and its reply was sent all the same.

**Fix.** A frame counts until its connection has taken the last of it. The kernel takes only 128 KiB of unsent background work for each connection, so that it hides little. The same repair now takes 50 s.

A share for a server with a slow link would now be waited for too, and would set the pace of all merging. So it is given up when it has taken 16 times as long as any that another server has stored,
unless the sender's own link has a queue.
And a read that has asked one slow server twice no longer takes that for two queues, which kept it from hedging.

**Cost.** Two small allocations and a lock for each background frame. A frame that is in its connection's queue is sent even if its asker has given up.

**Test.** `volumes_are_merged_and_repaired_over_slow_links_that_are_not_paced`.
