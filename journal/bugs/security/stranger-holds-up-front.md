# A client with no credential stopped a front's writes

**How it showed.** A model that tested guards and bad input found it. It could fill the spool with unfinished playlists, hold up a key's manifests by naming that key, keep the processor busy with searches, take the memory for challenged bodies with one head, or take 37 MB for each connection by reading no answer.

**Cause.** A write could wait, take memory and hold up others before any server had seen its credential.

**Fix.** A write that waits is shown to a server, with `Expect: 100-continue`. Until one accepts it, it shares a small pool, and its connection is read only 32 requests ahead. A write that cannot be checked so holds up no playlist. A playlist is searched once. Challenged bodies count as they arrive, and the oldest make way.

**Cost.** One more round trip for a token's first write, and for a signed write that is still arriving. In an outage, those have only 64 MiB.

**Test.** `a_stranger_who_names_a_key_holds_up_none_of_its_writes`, `in_an_outage_strangers_leave_the_spool_to_an_encoder_that_has_been_accepted`, “a strangers challenged body makes way for a sinks” (since removed or renamed).
