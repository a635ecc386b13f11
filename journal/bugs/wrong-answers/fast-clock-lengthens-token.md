# A fast clock beside a dead server made a token last 40 days

**How it showed.** Two servers of three were restarted, one of them 40 days ahead. A token for 2 s that was issued through either went on working, even after the third had returned.

**Cause.** No majority of clocks agreed, and [in doubt](wrong-clock-ends-tokens.md) a token's life was counted from the later bound.

**Fix.** The request's signature has a time too. If the later bound is over 15 minutes past that, the token's life is counted from the signature, or from the earlier bound if that is later.

**Replaced.** A token could still last up to 15 minutes too long, since a client's clock may be that slow. Now [none with an expiry is issued in doubt](token-outlasts-its-time-in-doubt.md), and that entry's test has this case.
