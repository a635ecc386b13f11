# An undecided version could not be deleted

**Found by** a model that followed the runbooks. Every put and delete of its key got 503, so the recovery could not end.

**Cause.** A version must know which one it follows, so those writes were refused.

**Fix.** From level 12 an unconditional put or delete, or a delete of that version, first replays it. With versioning enabled that frees nothing. If its bytes are gone, it is a lost version, and can be deleted. Under suspended versioning the writes are still refused.

**Test.** `an_undecided_version_can_be_followed_by_another_and_be_deleted`.
