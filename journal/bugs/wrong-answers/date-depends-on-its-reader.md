# A date depended on the clocks that its reader had heard

**Found by** a model, as a tester, at level 12: with two slow clocks of five, one value showed three dates, and lines of the log changed their text. The model that traced it found the same at levels 13 and 14, in the state machine's tests. It is fixed for those two.

**Cause.** Level 12 stores only the latest time that a write could have. So a reader replaces any date that is ahead of what it knows to have passed, and a slow clock makes it know less.
That rule was also applied to what later levels had stored. An ordinary write escaped it, since it moves the time that the log knows to have passed. An expiry does not. So its line and its marker showed the bucket's creation at a server whose time was in doubt, and their true date elsewhere.
A subscriber that had not yet stamped its directory with level 13, as after a lost disk, applied the rule to all dates.

**Fix.** From level 13 a date without bounds is a majority's. A reader replaces it only if it is surely ahead, which takes more than F fast clocks. A subscriber goes by the level in its view of the set.

**Cost.** A date from before level 12 that lies in the future is shown as it is, at a server whose own time is in doubt by as much.
What level 12 stores in doubt can still change, since its rows lack the earliest time. [Slow clocks no longer cause that doubt at a restart](slow-clock-heard-first.md).

**Tests.** `what_expiry_has_written_has_one_date_whatever_its_reader_knows_of_the_time`. The simulator's scenarios of dates now also demand that no value or line of level 13 ever shows two.
