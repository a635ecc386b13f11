# Slow uploads book the inbound link, and an encoder loses segments

**Found by** a model that tested [the narrow windows](../../decisions/narrow-windows.md). No release had it.

**How it showed.** Behind 50 Mbit/s, two or three uploads of 8 MB began each second, and sent 10 kB/s. Another key stored nothing, and an encoder's segments timed out, on an idle link.

**Cause.** A body that had waited in a line booked the link for a whole pack, and never gave that back. The bookings then kept the line standing.

**Fix.** The change is undone: a body books 128 KiB, and more as it arrives. Giving unused bookings back would keep both gains, and was not tried.

**Cost.** At twice the peak, insistent clients get 67% of it with values of 1 MB, and not 97. With 4 MB they get 79, and not 90.

**Test.** `uploads_that_send_nothing_leave_the_link_to_others`.
