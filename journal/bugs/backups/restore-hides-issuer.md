# A leaked admin key made a key that the clean-up missed

**Who found it.** A model that tested guards and bad input.

**How it showed.** It sent one step of a restore, with a new admin key that named the founding key as its issuer. The documented steps after a leak left that key in force.

**Cause.** The issuer was taken from the request.

**Fix.** The server adds the request's author to each key and token that is restored, and the lists show both. Replacing the issuer would have hidden a leaked key's own keys after an honest restore.
The two share one stored string, so this needs no new level. The steps now also say what to do if the key has read the secrets.

**Cost.** A restored credential is about 20 bytes longer.

**Test.** `a_key_that_a_restore_brings_is_listed_with_the_key_that_sent_it`.
