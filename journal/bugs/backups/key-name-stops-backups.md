# One key's name stopped every backup

**Who found it.** A model that tested the latest fixes against each other.

**How it showed.** By reading, before any release: with an object named `x?><Error>`, the client would take a listing for a 503.

**Cause.** It looked for a copy's late error after the first `?>` anywhere in an answer. A backup's listings are JSON, with the names as they are.

**Fix.** Only a declaration at the very start is skipped, so `<Error>` must be the root.

**Cost.** None.

**Test.** `a_key_that_looks_like_an_error_is_backed_up_and_restored`.
