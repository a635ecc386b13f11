# Two slow moments of its source, however far apart, restarted a snapshot

**How it showed.** By reading, and then in the simulator: the source's disk is slow for two seconds, and again a minute later. In two runs of ten the voter threw away all that it had copied.

**Cause.** [The fix for a sick source](snapshot-sticks-to-slow-source.md) remembered for ever that a source had been slow. At its second slow moment, the whole pass since the first therefore counted as
waiting, although tables had arrived all along. The copy did always end, since a source that is chosen a second time is kept however slow. But it could first be begun once for every other voter.

**Fix.** A slow moment is forgotten after a minute without another.

**Cost.** A source that is slow only once a minute is kept. One that is slow more often is still given up, once.

**Test.** `a_source_whose_disk_is_slow_at_moments_far_apart_is_kept`.

## The minute was counted from too late

A model that ran this test with a slower copy saw the source given up, although its slow moments were 67 s apart. The first was dated by the end of its pass, which awaits the tables under way. In that run only 58 s were then left.
A moment is now dated when it is noticed, at no cost. The same test shows it, with the slower copy, in about one seed of ten.
