# A forged token went on reading after the leaked signing key was discarded

**How it showed.** By reading, and then in a test of the front end. Whoever has a voter's disk can sign a token with any rights. [The remedy](../../../docs/security.md#secrets) is to revoke all tokens, which discards the signing key. But a
`follow` that such a token had begun went on getting every new line, without end. By the same cause its waiting reads and slow uploads were completed, and a server that had been paused took its first requests.

**Cause.** A token's signature was checked once, against the server's own copy of the keys. Every later check asked only whether its serial number had been revoked, and a number that was never issued cannot be.

**Fix.** Those checks also ask whether the key that signed the token is still the cluster's.

**Cost.** Each request with a token copies and compares 40 bytes.

**Test.** `a_forged_token_loses_its_open_requests_when_the_signing_key_is_discarded`.
