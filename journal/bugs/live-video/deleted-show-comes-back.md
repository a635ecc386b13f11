# A deleted or expired show was published again

Two models, as testers, found that an ended show came back within three seconds of `rm -r`, and within 30 ms of each expiry. Beginning the next show as the manual said could publish the last one again, with its end, in place of the new one.

With no output, `join` began with any input. It now asks the log whether the output's key has a line after the input's playlist. If so, that playlist has been dealt with, and the stream waits for a newer one. A live input that was written after the end begins at once. A multivariant playlist comes back only with a running rendition.

Remembering the delete would not outlast a restart. A marker in the output would go with `rm -r` or the same rule, and would miss a delete while no `join` runs. The log has neither fault, but is trimmed. An input that is older than the log therefore waits too. That is the cost, with one read of the log for each new stream. A mirror's log has no line for a delete from before it was made, so a `join` that is started on one publishes all its inputs.

The test is `a_deleted_show_stays_deleted_through_a_restart_and_a_trim_and_the_next_one_begins`.
