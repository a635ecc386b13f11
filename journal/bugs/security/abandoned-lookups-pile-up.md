# While no relay answered, a subscriber kept the lookups of clients that had hung up

**How it showed.** By reading. A subscriber has one batch of lookups in flight, and the next ones queue behind it. Without a majority that batch lasts until its requests time out, after 8 s.
Meanwhile every read that was sent and abandoned left its key in the queue: at 50,000 a second with keys of 1 KB, some 500 MB (a projection).

**Cause.** Abandoned lookups were dropped only when a batch began.

**Fix.** They are also dropped whenever the queue would otherwise grow. So its length is in proportion to the most reads that were open at once.

**Cost.** None that shows: each pass over the queue is followed by as many additions.

**Test.** `lookups_whose_clients_have_gone_do_not_pile_up`.

**Tried against it.** Only reading: no caller that still waits is dropped, and one that does not fit in a batch queues again.
