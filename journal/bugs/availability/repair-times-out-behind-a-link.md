# Behind a slow or busy link, repair and merging timed out for ever

**How it showed.** Seven servers had links of 500 Mbit/s and 12 viewers, and three disks were replaced. Repair stored under 50 MB of 553, and then nothing, while the holders read over 1 GB for it.
At 80 Mbit/s it stood still with no client at all. Merging at 400 Mbit/s abandoned 8 volumes of 12.

**The cause.** Every wait of background work was a fixed time, and took a [link's queue](../../decisions/link-queue.md) for a silent peer. A helper hedged, gave up, and asked everybody for whole shares.
The asker gave up too, and asked another helper. Nobody was told, so the old replies were still sent, and made the next ones late.

**The fix.** Only silence now counts against a background call (`runtime/src/rpc/peers/errands.rs`). With each round of pings, a server tells every asker which of its calls wait for the link or are being rebuilt.
The asker answers with those that it has given up, and their frames and their rebuilding are dropped.

- A read does not hedge while most of its fragments are queued, and does not fall back on whole shares while any is.
- The shares of a volume may queue for any time, and a compactor is [taken for idle](idle-server-keeps-its-packs.md) 16 times more slowly while its link has such a queue.
- A call that waits for a disk is not reported, so a hung disk is given up as before. So is a helper that takes 16 times as long for each byte as another in the same round.

**The cost.** Two new messages, sent only while background work is waiting. An abandoned frame is still sent if its turn comes within a ping's interval.
A server whose link is far slower than the others' holds up the volumes that are being merged, [within a bound](repair-stalls-on-an-unpaced-link.md).

**What it does not do.** A frame is handed to the network whole, and a share of a volume can have 8 MiB. The simulator's model of a link serves all connections in one order, and at 2 Mbit/s such a frame
holds up the pings for long enough to cause elections. So the test relies on the servers' own pacing, and does not use that model.

**The test.** `volumes_are_merged_and_repaired_over_crawling_links_and_little_is_sent_in_vain`.
