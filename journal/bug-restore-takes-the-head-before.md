# A restore takes the head before one that the store has lost

A model that read the documents for admitted gaps found this.

**How it showed.** With the newest head's manifest and its receipt both gone, a restore warns, takes the head before, and exits with 0. This is still open.

**Cause.** The store then holds, byte for byte, what a run leaves that is killed just before its manifest.

**Fix.** None is possible. A restore into a new cluster has only the store to go by, and must succeed after a killed run, which is how a disaster usually finds `run --every`.
A third object would only move the question to the loss of three.

**Cost.** None.

**Test.** `a_restore_fails_if_the_store_has_lost_every_trace_of_the_newest_manifest`.
