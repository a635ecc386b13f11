# A server's old copy of the configuration decided who may do what

A model that tested the whole system against a record of its answers found it.

**How it showed.** Through a paused server, a token read a deleted version and removed another. A starting server gave viewers of an open bucket 403.

**Cause.** Neither answer was checked against a confirmed configuration.

**Fix.** Both are now, and from level 12 on the log refuses a token's version id too.

**Cost.** A round trip for a token's request that names a version.

**Test.** `a_token_cannot_name_a_version_at_a_server_that_has_yet_to_hear_of_versioning`, `a_server_that_has_yet_to_join_does_not_turn_viewers_away`.
