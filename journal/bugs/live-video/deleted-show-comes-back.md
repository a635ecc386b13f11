# A deleted or expired show was published again

Two models, as testers, found that an ended show came back within three seconds of `rm -r`, and within 30 ms of each expiry. Beginning the next show as the manual said could publish the last one again, with its end, in place of the new one.

With no output, `join` began with any input. It now asks the log whether the output's key has a line after the input's playlist. If so, that playlist has been dealt with, and the stream waits for a newer one. A live input that was written after the end begins at once. A multivariant playlist comes back only with a running rendition.

Remembering the delete would not outlast a restart. A marker in the output would go with `rm -r` or the same rule, and would miss a delete while no `join` runs. The log has neither fault, but is trimmed. An input that is older than the log therefore waits too. That is the cost, with one read of the log for each new stream.

A restored or mirrored bucket has new positions, and no line for the delete. So the turn's key, which travels with it, has a mark of the history. A `join` that finds it in another notes where the log then ends, and takes earlier inputs for older than the log.

The tests are `a_deleted_show_stays_deleted_through_a_restart_and_a_trim_and_the_next_one_begins` and `a_deleted_show_stays_deleted_in_a_restored_cluster`.
