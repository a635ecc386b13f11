# Nothing could be moved while a server was down, and memory got the blame

**How it showed.** In a rehearsal of the upgrade every value was right, but sound servers logged `memory_error` for "the new pack of a move". In a new set of three with one server dead, five merges of five were abandoned.
Compaction and drains write their packs in the same way.

**Cause.** If a plain fragment's holder is away, the [verifier](../../decisions/verified-bytes.md) reads the pack and fingerprints its fragments. It padded their list with empty ones for every row of the code, and not only up to K.
So each parity row seemed to be zeros, which contradicted the rest. We first suspected the arithmetic on parity rows, and the degraded read.

**Fix.** The list ends after K fragments.

**Test.** `a_merge_is_verified_while_servers_are_down_and_no_memory_is_blamed`. An abandoned move loses nothing and is repeated once the server is back, so a test that looks only at the end cannot see this.
