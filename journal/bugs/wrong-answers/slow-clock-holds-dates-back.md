# A slow clock holds dates back

**Found by** the model that gave [dates two bounds](../../decisions/dates-with-bounds.md), and shown by one that tested them. It is open.

**How it shows.** One server of three is down, another's clock is a day slow, and both running servers have restarted since they heard the third. A key that is overwritten then shows the time of the cluster's last write before that, for good.
If that write was the key's own, its `Last-Modified` does not change. A program that copies *from* the cluster, and compares only sizes and dates, misses the overwrite. Conditions on dates and ETags are right, and so is a sync *to* the cluster.

**Cause.** The two servers cannot tell this from a fast clock on the other one. The later time may then lie in the future, so they show the earlier. Earlier releases showed the later, which was right in this case and years ahead in the other.

| rejected, without being built | why |
|---|---|
| Add a second for each overwrite. | A playlist's date would outrun the time, and an earlier copy would still look newer. |
| Show the time at which the clocks agreed again. | A sync to the cluster would skip a file that changed before that. |
| Refuse writes while the time is in doubt. | One clock would stop a cluster that has a majority. |

**Test.** `an_overwrite_shows_a_later_date_beside_a_slow_clock` is expected to fail.
