# A stream of slow uploads into another set failed completely

**Fixed.**

## How it showed

With dedicated voters and no fault, one upload began each second through a voter, and each took 26 s. 40 of 45 got 503, after their whole bodies had been sent.

## The cause

A set closes a guest's session that has not changed for 15 s. The guest sent its sign of life only after 2 s in which it had taken no batch number. But each new upload takes one, and proposes nothing until it ends.

## The fix

A guest with open batches sends its sign of life every 2 s, whatever else it does. And since that goes through the log, a set counts the 15 s only while there is a leader, and looks at a current
state before it closes the session. So neither an election nor a lagging judge fences a live guest.

## The cost

One small record every 2 s for each guest with a write in flight.

## The test

`a_guest_is_not_fenced_while_slow_uploads_keep_beginning`.

## What was tried against it

Uploads of 36 s through all six servers, beside cut links within both sets and between them, a killed leader, one paused for 18 s, and two voters whose logs stalled for 19 s.
No live gateway was fenced.
