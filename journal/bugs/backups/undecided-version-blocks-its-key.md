# An undecided version could not be deleted

**Found by** a model that followed the runbooks. Every put and delete of its key got 503, so the recovery could not end.

**Cause.** A version must know which one it follows, so those writes were refused.

**Fix.** From level 12 an unconditional put or delete, or a delete of that version, first replays it. With versioning enabled that frees nothing. If its bytes are gone, it is a lost version, and can be deleted.
An undecided null version is not replayed, since it would replace one that may be sound. A put or delete under suspended versioning cancels it, and so does a delete of the version `null`.

**Cost.** A version whose bytes are gone may be listed. If versioning was enabled just after a null version was written, that version must be deleted before its key takes other writes.

**Test.** `an_undecided_version_can_be_followed_by_another_and_be_deleted` and `an_undecided_null_version_can_be_replaced_and_be_deleted`.
