# `cluster upgrade` made a copy of a write take effect again

A model that tested this release's fixes found it.

**How it showed.** A presigned put, or one with an SDK's `x-id`, was stored before `cluster upgrade`. Its copy came afterwards, and replaced a later write.

**Cause.** Level 12 hashes only what a query asks for, and level 11 its spelling.

**Fix.** Where the two differ, a write has both ids. That also covers a copy that lies at a paused server with the earlier one.

**Cost.** Such a write takes two places among the remembered ids, and its batch is applied on one thread.

**Test.** “a copy is recognised after cluster upgrade however its query is spelled” (since removed or renamed).
