# Bulk uploads were refused halfway for newer ones, and none ended

**How it showed.** In the simulator (seed 103760 at `66caff2a`), a sound server with very little memory for writes refused three clients as overloaded for 20 s, and completed no write.
With the default memory it would take over a thousand bulk uploads at one gateway.

**Cause.** A bulk upload joins the queue for each of its packs, and was refused whenever the queue was full. So a new upload that waited there got the one that was under way refused at its next pack.
It then began, and was refused in its turn for the next.

**Fix.** A full queue refuses only an upload's first pack. A later pack that finds it full waits for its permit without a place. It does not wait for the use of memory to fall, since those in the queue hold that memory.

**Cost.** While the queue is full, a principal's bulk uploads that are under way may take it beyond the 58% of the memory at which they usually wait. The limit on bulk bytes in flight and the principal's own limit still hold.

**Test.** `a_bulk_upload_that_is_under_way_is_not_refused_for_those_that_queue_behind_it`.
