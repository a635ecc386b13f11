# The main job, with everything going wrong at once

**The question.** Does a browser play every segment that ffmpeg publishes through a front to 25 servers, while the leader is killed, packets are lost and the front is overloaded?

`benchmarks/ordeal --dir /dev/shm --share 0.06` has eight ffmpegs publish 46 segments each, on the front's port for encoders. For 20 s a crowd offers that front twice its peak, and every link loses 2% of its packets, those among the servers too. The leader is killed after 10 s of that.
Chromium plays one stream with hls.js, through a second front. Everything shared seven cores of a busy machine.

| peak a second | served, of the peak | attempts that timed out | packets lost | failed ffmpegs | lost segments, of 368 | the browser played |
|---|---|---|---|---|---|---|
| 219 | 115% | 13,863 | 11,428 | 0 | 0 | 46 of 46, in one stretch |
| 398 | 92% | 28,511 | 14,441 | 0 | 0 | the same |
| 424 | 98% | 28,941 | 14,907 | 0 | 0 | the same |

These runs had [a short queue in the kernel](../decisions/line-at-a-front.md#a-short-queue-in-the-kernel), which has been taken out since. The peak is low and uneven on such a machine, so the percents say little. The run does not measure how long the picture stood still.
