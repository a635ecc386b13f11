# A moment's doubt about the time did lasting harm

A model that tested the whole system against a record of its answers found it.

**How it showed.** Of three voters one was down, and one had a wrong clock. With a fast one, a default retention of a day lasted five years, and a segment outlived its rule for as long. Each overwrite of such a key added a second to its date. With a slow one, a version that expiry had hidden was removed before its `NoncurrentDays`.

**Cause.** Writes were dated by the upper bound, and retention and expiry counted from that date for good. Expiry's markers were dated by the lower bound.

**Fix.** From level 12 on:

- A write that would get a default retention gets 503 while the bounds are over a minute apart. Its id is not remembered, so it can be repeated.
- Other writes go on, and the index notes the doubt. Once the clocks agree, the leader orders *ceilings*, each saying that all writes up to a position were made by a time. Expiry counts from the earlier of a date and its ceiling.
- The leader dates an expiry as it does a batch, and an overwrite adds nothing to a date that lies ahead.

Dating such objects anew was rejected, since a cache that has the later date would get 304 for a newer value. So was refusing all writes in doubt. A ceiling from before the doubt began is ignored, or clocks that were all slow for a while would age everything.

**Cost.** A bucket with a default retention takes no writes in doubt, unless they state a retention. `Last-Modified` and `x-amz-expiration` stay ahead. Until that date, a busy cluster orders a ceiling every second: with one for each scan, a tester saw objects last two lifetimes. Batches in doubt are applied on one thread.

**Test.** `a_default_retention_waits_until_the_time_is_known`, `an_object_that_was_dated_in_doubt_ages_from_when_the_clocks_agree_again`, `clocks_that_are_all_slow_for_a_while_age_nothing`, `a_version_that_expiry_hides_has_its_whole_grace_however_late_the_time_may_be`, `overwrites_add_nothing_to_a_date_that_lies_ahead`.
