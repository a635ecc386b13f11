# Overload is noticed late, and until then almost nothing is stored

**How it shows.** A flood meets servers that are slow, for want of link or of cores. They refuse nothing at first, and finish what they have admitted only after its clients have left.
Behind links of 200 Mbit/s, next to nothing was stored for 5 or 6 s. Of four runs of 25 servers on three cores, one had 1,926 timeouts and no refusal.

**Cause.** A gateway's limit begins at many seconds of such a server's work. It falls only when a late request has seen 8 MiB delivered.
On starved servers, clients' connections also [wait longest by design](bug-starved-voters-stall-the-order.md), before admission sees them.

**Why it is open.** [Both cures that we tried](swamped-links.md#the-first-seconds) could refuse a light load.

**Test.** `a_flood_on_a_slow_link_is_served_from_its_first_seconds` is expected to fail. Of 300 writes a second, 234, 0 and 57 are stored in time, and from then on about 133. It fails outright if the collapse lasts.
The simulator has no processor time, so the test shows the late limit, but not the waiting connections.
