# One flipped bit in memory destroyed or altered a value

**How it showed.** One bit was flipped in one server of three.

| where | result |
|---|---|
| an upload's buffer | The PUT passed its digest. GET gave 200, wrong bytes and the original ETag. |
| a pack that was being coded | 200, and then 503 for good. |
| a volume that was being merged | The good original was freed, and the value got 503 for good. |
| the bytes of a copy | The copy was stored altered. |
| the cache | GET gave 200 and wrong bytes. |

**Cause.** A value's checksum was taken from its buffer, long after the client's digest had been checked. A pack's was taken afresh too, and so covered any damage. Nothing compared a coder's output with either, and one coder makes every share.

**Fix and cost.** See [Verifying bytes before they are committed](../../decisions/verified-bytes.md).

**Tests.** `tests/cluster/bit_flips.rs` has one for each row, and each fails on `16c6663` with that row's result. A library that is preloaded into the servers spoils the nth `memcpy` of a marked value, so a test can go through every copy that is made of it without knowing the code.
The simulator's `--flip-bits` also strikes repairs, fan-outs and guests, and catches the flaws `TrustCoder`, `TrustMover` and `TrustCachedValue`.
