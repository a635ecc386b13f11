# A front says nothing of a refused write that has no token

**Found by** a model, as a tester.

**How it showed.** With `-headers` and `-hls_flags single_file`, ffmpeg's media was stored empty. The front had `failed_writes: 0`, and logged nothing.

**Cause.** ffmpeg sends that file without its headers. A write with no credential is not spooled, and only spooled writes were counted.

**Fix.** Every failed request that was meant to change objects is counted and logged, but for a challenge. The manual puts the token in the URL.

**Cost.** Strangers' requests raise `failed_writes`, as those with a made-up token did already.

**Test.** `a_refused_write_with_no_credential_is_counted_and_logged_but_a_challenge_is_not`.
