# Many miscoded shares of one pack can keep it from being read

**This is open.** The reader gets 503, no share is dropped, and [`status` and `lost` report it](bug-undecodable-value-unreported.md).

**How it shows.** Six of 25 servers are down, and six others hold shares of one pack that are wrong in the same byte, under valid checksums. That is twelve failures, so the value should be readable.
With all servers up, reads found their way around ten such shares within seconds, but not around eleven.

**The cause.** A reader [finds wrong shares](../docs/architecture.md#a-read) by a vote in each column, which works while at most half of the spare shares are wrong there. Beyond that only the value's checksum can tell the right ones,
and the reader tries about 90 choices. Here one choice of 27,132 is right.

**What was considered.** Trying them all. Each choice decodes the extent, of up to 4 MiB, which takes longer than a request may. The checksum is linear, so that could be made cheaper, but it would mend only this case:
with twelve wrong shares and none down there are 5.2 million choices, and one such search in 800 would find wrong bytes that pass a CRC-32. A fix needs a stronger checksum of each extent, or one of each share, in every row of the index.
The present search is random, and each read and audit repeats it. So a pack with twelve such shares runs that same risk in the end, after some 80,000 searches.

Faulty memory strikes one server, and not the same byte on many. One gateway codes all the shares of a pack, though, so a fault there can make many of them wrong.

**Cost.** None, since nothing has changed.

**The test.** `six_shares_that_are_wrong_in_one_column_are_read_around_with_six_servers_down` is an expected failure.
