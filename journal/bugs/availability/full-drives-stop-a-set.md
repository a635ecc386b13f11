# One server's full drives stopped every write of its set

**Found by** two models, which tested shares and full disks.

**How it showed.** Every put got `SlowDown`, while four servers of five had nearly empty drives. Killing the fifth cured it.

**Cause.** That server still took clients' shares on its flash, but merging counted it as full, and put off every pack that it held, lest the others' shares grow. Only merging emptied a flash, so all of them filled.

**Fix.** A server [empties its own flash](../../decisions/flash-overflow.md) when merging does not. One whose drives are full fills its flash, says `disk full`, and is left out.

**Cost.** See that entry.

**Test.** The scenario `writes_go_on_beside_servers_whose_drives_are_full`.
