# A date that was given in doubt stays ahead

This bug is fixed: [a date now has two bounds](../../decisions/dates-with-bounds.md). The rest is as it was written before that. A model that checked a record of requests found it, together with a lock that lasted for years, which is fixed.

**How it shows.** One server of three is down, and another's clock is a year fast. An object that is put then has a `Last-Modified` a year ahead, and so has its `x-amz-expiration`. Both stay when all is mended, and overwrites of the key keep the date. The object expires on time all the same.

**Cause.** Two clocks disagree, and nothing says which is right. The write gets the later time.

| a fix | why it is worse |
|---|---|
| Take the earlier time. | If the wrong clock is slow, a new value is dated before a cache's copy of the old, and `If-Modified-Since` gets 304. |
| Refuse writes while the time is in doubt. | One wrong clock would stop a cluster that has a majority. |
| Take the time in the request's signature. | A token's request has none, and a presigned one's may be a week old. |
| Lower the date once the clocks agree, or at the next overwrite. | Clients hold the old date. After an overwrite, their `If-Modified-Since` would get 304, and their `If-Unmodified-Since` would let a download join two values. |
| Show the present in place of a date that lies ahead. | Every answer would have another date, so a client's `If-Unmodified-Since` would fail on an unchanged value. |

So each of them trades a date that is too late, by which a client may fetch a value again, for stale bytes or an outage. None was built.

**Test.** `a_date_that_was_given_in_doubt_is_right_once_the_clocks_are` was expected to fail. It now passes, as do `no_answer_has_a_date_from_the_future_beside_a_fast_clock_or_after_it` and `the_aws_cli_syncs_a_changed_file_that_it_first_sent_beside_a_fast_clock`.
