# Commands gave up beside frozen servers

**Who found it.** A model that tested a user's daily work.

**How it showed.** With three of seven servers frozen, one `get` in eight failed, while the other four answered everything. With `bucket wait 30s`, a `get` of a missing key blamed a silent server.

**Cause.** A command tries for 12 s, and each silent server took 10. A read that its bucket makes wait looks the same.

**Fix.** After an attempt that failed slowly, the client asks up to 25 servers for their health at once, and turns to the first that passes. After a silence, it repeats a read with `Prefer: wait=0`.

**Cost.** Up to 25 health checks, and a second if none passes, for each such failure. The first frozen server still takes 10 s.

**Test.** `every_get_finds_a_server_beside_frozen_ones`, `a_key_that_its_bucket_waits_long_for_is_said_not_to_exist`.
