# One voter's `ping_ms` kept all from electing a leader

**How it showed.** One of three voters had `ping_ms = 50`, and the others the default of 250. All restarted, one of them on an empty disk. There was no leader after 200 s, and `status` blamed the empty server.
Nothing was lost. The key was an internal one, but [Configuration](../../../docs/configuration.md) says that servers need not agree on any.

**Cause.** A server takes a peer to be down after four of its *own* intervals. So that voter saw its peers come and go between their pings, and its inquiry, whose time counts only while it hears a majority, kept starting afresh.

**Fix.** The interval can no longer be set. The key is ignored with a warning, like any other that has been removed.

**Cost.** One setting, which no command wrote.

**Test.** `no_file_gives_its_server_a_pace_of_pings_that_the_others_lack`.
