# One key's downloads took all the memory for reads

**How it showed.** With [the limiter mended](reads-shed-for-another-key.md), another key's read still got `SlowDown` now and then on starved cores, after exactly a second.

**Cause.** Clients only took turns for the memory for reads, on the grounds that idle buffers can be evicted. But a fetch cannot be, and it keeps its memory while it queues and runs.
If fetches take over a second, no turn comes in time.

**Fix.** That memory has a threshold, like the memory for writes: a principal waits once it has 70% of what the others have left. Presigned URLs have no threshold of their own here, since
a URL's idle buffers are evicted only when memory is short, and it could wait for them for ever.

**Cost.** A principal that is alone can use 70% of `read_memory_bytes`, and no longer all of it.

**Test.** `unread_downloads_on_a_slow_link_leave_memory_for_other_keys`.
