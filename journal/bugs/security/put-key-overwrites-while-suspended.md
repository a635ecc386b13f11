# A `put` key overwrote while versioning was suspended

**Who found it.** A model that tested guards and bad input.

**How it showed.** It got 200 if the current value had been written while versioning was enabled. That version was kept, but readers got the new one.

**Cause.** The state machine looked only for a null version.

**Fix.** From level 12 it also refuses if the key has a current value. Such a key can still replace a part of an unfinished upload, which it may abort anyway; the completion then fails.

**Cost.** None.

**Test.** `a_put_key_overwrites_nothing_while_versioning_is_suspended`.
