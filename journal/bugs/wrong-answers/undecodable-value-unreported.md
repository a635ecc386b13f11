# A value that miscoded shares kept from being read was in no report

**How it showed.** On 25 servers, all up, eleven shares of one value were miscoded in the same bit. Every GET got 503, which was [another bug](../availability/many-miscoded-shares-of-one-pack.md).
But `status` said that the data survives 12 more failures and that all was settled, `--wait-up` succeeded, and `lost` said that every value can be rebuilt.

**Cause.** A miscoded share counted only once its holder was known, and that takes a read that has found the right bytes. So the worst case was the one that nothing reported.

**Fix.** A read that has had enough shares, and has found no right choice among them, marks the pack as *undecodable*. Its server names such packs in its pings, and audits them every 8 s at most, until one audit
has read the pack or the pack is dead. Meanwhile `status` has a `PROBLEM` and no failure to spare, the alert for unreachable data fires, and `lost` lists the pack's values as `unreachable`.

The mark is in memory, since the next read sets it again. `lost` lists all the values of such a pack, of which some may be readable.

**Review.** The first case was run again, and is reported. So is a value that is read only through another set. The report ended when the value was overwritten, and when two paused servers of five went on.
`lost` never calls such a value `gone`, so nothing says to delete it. Both tests fail if no pack is marked.

**Cost.** A byte in each ping, and a few more for each such pack.

**Tests.** `a_value_that_miscoded_shares_keep_from_being_read_is_reported_and_listed` and `the_report_of_a_miscoded_value_ends_once_it_can_be_read`.

**Since then** the list has moved from the pings [into the replicated state](../../decisions/verified-bytes.md#reporting-damage), and names extents instead of packs.
