# One key's unread downloads got another key's reads shed

**How it showed.** `unread_downloads_from_many_urls_get_none_of_their_keys_reads_refused` failed in 7 runs of 14 on two cores. With links of 100 Mbit/s,
24 downloads that nobody read got a quarter of another key's small reads `SlowDown`.

**Cause.** A burst is admitted under the limit of the moment. Its late fetches then lower the limit far below what the greedy principal already has in flight.
Nothing was free for anybody until that had drained, and the others were shed after 250 ms. At the least limit, two fetches of 4 MiB were also more than the whole capacity.

**Fix.** There are three parts, and the first two apply to writes too.

- What the largest principal has beyond its threshold counts against nobody else. So a third of the capacity is always left beside it.
- A request that has queued for its time is not shed if one other principal is to blame: without that one all would fit, or it asks for more than all the rest together.
  The request keeps its turn until its own timeout. A crowd is shed as before.
- If the link's rate is known, the limit for reads is at most what the link carries in an eighth of a request's timeout. Otherwise an admitted read could time out in the link's queue, behind the burst.

**Cost.** While the greedy principal drains, more is in flight than the limit says. Under overload by one principal, others may wait where they were refused. On a link of 100 Mbit/s,
a burst of reads begins to queue at 12 MB, and not at 128 MiB. Each admission updates two small ordered maps. We have not measured the effect on throughput.

**Tests.** `unread_downloads_on_a_slow_link_get_no_other_keys_reads_shed`, `a_lowered_capacity_leaves_room_beside_a_principal_that_holds_more_than_all_of_it` and
`a_wait_is_blamed_on_one_greedy_principal_but_not_on_a_crowd`.
The test that showed it has since passed 25 runs of 25 on two cores, which it shared with one to three other clusters.

The tests of uploads that stall used to forgive refusals in an attack's first seconds, and no longer do. All these tests used to fail on a timeout when the machine's own disk stalled. They now
repeat a round that timed out, but only if a sync of the test's own file took 2 s or more during that round.

**Tried against it.** At 100 Mbit/s: unread downloads through another set, on every server, on the holders alone, and renewed each second, beside reads of 16 KiB and 1 MiB. None was refused; the slowest took 3.9 s.
