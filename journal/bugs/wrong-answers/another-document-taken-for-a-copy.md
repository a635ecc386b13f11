# Before `cluster upgrade`, another document under one write id was taken for a copy

**Found by** a model that checked its record of clients' requests against the promises, by reading.

**How it showed.** At level 11, a second DeleteObjects with the same id and other keys was told `Deleted`, and deleted nothing. Other tags got 200, and were not set.

**Cause.** The log keeps a request's seal only from level 12.

**Fix.** Until then the document is part of the id, so another one is another write, and is carried out. From level 12 it gets 409. The write then has both ids, so that a copy is recognised across the upgrade.

**Cost.** A bulk delete, or a change of tags or locks, with a `Shardwright-Write-Id` takes twice as many ids. The commands' own ids are not affected.

**Test.** “before cluster upgrade another document is not taken for a copy” (since removed or renamed).
