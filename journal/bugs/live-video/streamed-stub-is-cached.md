# A streamed stub could be cached for an hour

**Found by** a model that tested live video.

**How it showed.** A stub that was read while it was written ended cleanly, with `max-age=3600`.

**Cause.** Only reads of stored values limited the lifetime.

**Fix.** Such a read under a redundant prefix gets `max-age=1`.

**Cost.** A cache fetches the segment once more.

**Test.** “no cache may keep a redundant segment that is read while it is written” (since removed or renamed).
