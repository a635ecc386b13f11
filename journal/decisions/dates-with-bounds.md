# Dates have two bounds, and clients see the earlier

## The problem

With one clock wrong and F servers down, the time is only known to lie between two bounds. A write got the later, so that no cache would get a stale 304 and nothing would expire early.
With a clock 400 days fast, `Last-Modified` was 400 days ahead for good, and `aws s3 sync` skipped every change that kept a file's size. [The bug's entry](../bugs/wrong-answers/date-in-doubt-stays-ahead.md) had rejected five fixes. Each assumed that a value has one date.

## The options

| option | verdict |
|---|---|
| Show the earlier bound until the clocks agree, and then the ceiling that expiry uses. | This was the first plan. A file that is sent at 10:00 and changed at 10:30 is skipped if the clocks agree at 11:00. The test with the AWS CLI has that order. |
| Show the present in place of a date that lies ahead. | It skips the same file. It is used only for buckets, uploads and credentials, whose dates nobody compares. |
| Keep a table of the periods of doubt. | Every read would search it, and all writes of a period would share one date. |
| Add a field to each value. | Every row and every answer would need a frozen copy. |
| **Keep both bounds in the date's 64 bits.** | Chosen. A sure date is stored as before. One in doubt takes four more bytes, and its later bound is rounded up by a thousandth of the doubt. |

Clients see the earlier bound. Conditions, expiry and retention go by the later, and no equal date matches. An overwrite inherits only what a client can have been shown, so the next sure write has a plain date again.

## Dates from before level 13

Their rows cannot say that they were in doubt, and clients may hold them. So a key still hands such a date on, but as a third kind of time, which only conditions look at.
The later time is rounded to a grid, and not relative to the earlier. Otherwise each overwrite would have added to it.

A voter finds the earlier bound when the value is read. It does so if the date is ahead, or if it is from before level 13 and no later than the latest date that was ever given in doubt.
The value's line of history says whether it was in doubt, to a power of two. Without that line, a ceiling or the present shows that the date is too late, and the bucket's creation stands for it, or else 1970.

At level 12 voters send dates as they are stored, so a server of another set can only compare them with its own time.

## What remains

- With a slow clock, the earlier bound stood still. [That has been fixed](../bugs/wrong-answers/slow-clock-holds-dates-back.md).
- A date of level 12 is shown again once it has passed, if nothing shows that it was in doubt: the doubt was under a minute, or its line is trimmed and no ceiling is earlier, or a server of another set answers at level 12.
- Each lookup reads one more row, which is usually absent. We did not time that.

## Tests

`no_date_is_later_than_its_write_or_matches_a_later_value_while_the_time_is_in_doubt` and `nor_is_one_that_level_12_has_stored_ahead` judge dates by the simulator's true time, and `storing_only_the_latest_time_is_caught` and `showing_dates_as_level_12_stored_them_is_caught` plant a flaw in each.
The first flaw went unnoticed at first. Reads hide a date for as long as it lies ahead, so it takes a clock that is only seconds fast.
