# A token for each stream

**What holds now.** A token carries its rights, its expiry and a serial number, under an HMAC that every server can check. The catalog
has only the signing key and the ranges of revoked serial numbers. The voters keep one row for each token in the index, so that tokens can be
listed. A cluster can have 200,000. [Keys and tokens](../../docs/keys.md#tokens) says how to use them.

## The problem

Tokens were entries of the keyring, which is part of the catalog. Every subscriber is sent the whole catalog when any of it changes, up to four times a
second. So keys and tokens together were capped at 2,000, and tokens could not expire. At that cap, ten new tokens a second already cost each
subscriber 1.1 MB/s. We wanted 50,000 tokens at 1,000 servers, issued all the time, and revoked within the same 5 s.

## The options

Only the last was built. The figures for the others are projections.

| option | why not |
|---|---|
| Raise the cap | The catalog would be 25 times as large: 27 MB/s for each subscriber. |
| Send the keyring's changes instead of the whole | Steady traffic is small. But it needs a second protocol for catching up, beside the pack table's, and each of 1,000 servers loads 7 MB when it starts. |
| Keep tokens in the index, and cache them at each server | A balancer spreads one stream's segments over all servers, so most PUTs would miss the cache and wait for a lookup. A stranger could cause one with each request, and the caches need invalidating. |
| Signed tokens with no state, and a list of revoked ids | Tokens cannot be listed, so nobody can find those that a leaked admin key issued. The list grows with every revoked token that has no expiry, and once it is full a revocation must be refused. |
| The same, signed with the issuer's secret key, like a presigned URL | Replacing an admin key would stop every stream. |
| **Signed tokens with serial numbers, a row for each, and revoked ranges** | **Chosen.** |

Serial numbers are what bounds the revocation list. Two revoked ranges are joined as soon as no token is left between them, whether the
last one was revoked or had expired. So there is at most one range more than there are tokens, however many were ever revoked, and
no revocation is ever refused. A range takes about two bytes. Revocation works [as it did](keys.md): the ranges are in the keyring, whose copy a server trusts for 4 s.

## Measurements

Two sets of three servers on one 32-core machine whose load average was 30 to 80, one run each. The old binary was a release build, and the new one
had overflow checks. Traffic is all that one subscriber received over TCP; idle, that was 0.7 kB/s.

| | before, 2,000 tokens | after, 50,000 | after revoking a random half |
|---|---|---|---|
| a subscriber's traffic while 10 tokens a second are issued | 1,095 kB/s | 1.5 kB/s | |
| the same while 10 a second are revoked | 1,047 kB/s | 3.3 kB/s | 114 kB/s |
| tokens issued a second, by 32 Python threads | 640 | 1,240 | |
| from a revocation's answer until all six servers refuse, median and longest of 30 | 137 and 251 ms | 189 and 254 ms | 125 and 252 ms |
| a PUT of 1 KiB through a subscriber, each with another token, median of 500 | 3.6 ms | 3.6 ms | 2.9 ms |
| `token list` | 0.1 s | 2.8 s | |

Revocation takes as long as a subscriber's wait for its next update, which is up to 250 ms. Revoking a random half is close to the worst case for the
ranges. Projected to 975 subscribers and 25 voters, ten revocations a second would then cost each voter 4.4 MB/s, against 41 MB/s before.

## What it costs

- **A token is longer:** about 110 characters instead of 65, and two more for each further byte of its prefix.
- **A revocation still sends the whole catalog,** with up to 1 MiB of bucket configuration, which these runs did not have. Expiry sends nothing
  unless it joins two ranges. If streams come to be revoked many times a second, send the catalog's parts separately.
- **A voter's disk now holds a key that can forge tokens,** where it held only their hashes. It already held the secret keys. The signing key is discarded when
  the last token is revoked, so the remedy for a leak is the same as before: revoke everything.
- **Expiry rested on single clocks,** until [that was fixed](../bugs/wrong-answers/wrong-clock-ends-tokens.md). Each server judges by its own. Expired rows are removed 16 at a time as tokens are issued, by the issuing gateway's clock, so no background
  task is needed. A gateway whose clock is fast removes rows early. Those tokens leave the listing, and stop working if they lay between two revoked ranges. They can still be revoked.
- **A recovery must revoke the lost history's tokens,** since they are properly signed but have no rows. Serial numbers skip ahead like positions, and the skipped range is revoked.

## Encoders that can set no header

We recorded what each sends for `http://user:token@host/…`.

| encoder | what it sends |
|---|---|
| Shaka Packager 3.4.2 | Basic authentication at once, and `Content-Type: application/octet-stream` for everything, which we now treat as no type. |
| ffmpeg 5.1, with the DASH or the HLS muxer | For each PUT and DELETE, a chunked request with `Expect: 100-continue` and no password. After a 401 it repeats that on a new connection, with the password. After `100 Continue` it never sends one. |
| the DASH muxer with `-http_opts auth_type=basic` | Basic authentication at once. |

So accepting the header was not enough. But S3 answers an anonymous request with 403, and a 401 would make a viewer's browser ask for a password.
Only a request that looks like ffmpeg's first one is therefore challenged.

## Imported keys

An id was random, and so was never used twice. An imported one can be revoked and imported again with fewer rights. A request that the old key had held
open would then have passed as the new key's. So a record names its author by id and time of creation.

## One key's share of the configuration

A bucket may have 64 KiB, and a key may name 32 buckets. With 16 of them its holder filled the cluster's 1 MiB, and the next bucket's CORS rules were refused.
The buckets of such a key may now have 128 KiB together, so it takes eight such keys. We considered guaranteeing each bucket 1 KiB instead. That would protect
against any number of keys, but would let the catalog grow to 11 MiB, and any bucket's admin can have it sent to every server.
