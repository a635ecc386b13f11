# Keys, tokens and revocation

**What holds now.** Access keys are in the catalog, which every server has a copy of, so authorising a request takes no round
trip. A server confirms its copy with a linearizable read every 2 s and trusts it for 4 s. So a revoked key stops working within
5 s, even at a server that is cut off. Tokens are now [signed instead of stored](tokens.md), but are revoked in the same way.
[Keys and tokens](../../docs/keys.md) is the guide.

**The problem.** Every server answers every request, and most have no index. A key must work as soon as it is made, must stop
working when it is revoked, even at a server that is cut off, and must cost a PUT nothing.

## How fresh the keys are

The keyring is in the catalog, which every server has a copy of. The question is when that copy may be believed.
Only the last of these was built; the others were rejected by argument.

| option | why not |
|---|---|
| Always | A server that is cut off accepts a revoked key's PUT, and commits it when the network heals. There is no bound to state. |
| Never: a linearizable read for each request | One more round trip before every PUT. |
| Put the key's id in each record, and let the state machine judge | Exact for writes, but it adds 20 bytes to records of about 100, and reads, follows and copies would need a second mechanism. |
| For 4 s after a linearizable read began, renewed every 2 s | **Chosen.** |

The lease is counted from when the read *began*, so a slow answer or a paused process only shortens it. It is the one
promise that rests on a clock, and only on its rate. Renewal stops after two minutes without a request, so idle servers
send nothing; the next request then waits for one read. An unknown id forces a read too. All callers share one at a time,
with 50 ms between them, which is what keeps strangers from flooding the leader.

Checking when a request begins is not enough. A body can be dribbled for hours, and a `follow` never ends, so both
check again. And a key that is being revoked could use its last seconds to make a successor, so managing keys is
[checked in the replicated order](administration.md).

The status is the exception. It is wanted most when there is no majority, so it goes by the copy at hand.

**Cost.** CPU time of all three servers for each request, in µs, in three alternating runs of 4 s. Data in memory, on
a 32-core machine that was heavily loaded, so only a large difference would show.

| | before | after |
|---|---|---|
| PUT of 1 KiB, 4,000/s | 498, 424, 410 | 422, 453, 412 |
| GET of 1 KiB, 8,000/s | 165, 168, 172 | 169, 174, 155 |

A request takes one more read lock, a few reference counts and readings of the clock; no allocation or round trip.

| | HTTP | HTTPS |
|---|---|---|
| PUT of 1 MiB, 100/s | 6,950, 8,275, 7,250 | 7,700, 9,900, 7,900 |

## Smaller choices

- **Rights follow from the method and the path**, not from the operation. An operation that is added later is then
  guarded before anyone thinks of it. The price is that both must read a path alike. For a copy's source, where that
  is harder, they share one parser.
- **The founding key stays out of the replicated state**, which keeps only the ids of those that were revoked. So the
  status works before there has ever been a leader, and an operator who loses every admin key can write a new one
  into the configuration. A revocation carries the founder's id, so that the state machine can count admins: of two
  who revoke each other at once, one stays.
- **Secret keys are stored as they are**, since SigV4 needs them. Encrypting them under a key from the configuration
  would protect only a data directory that leaks without its configuration, and that leaks data anyway.
- **No token in a path or a query,** which proxies log. Encoders that can set no header use [Basic authentication](tokens.md#encoders-that-can-set-no-header).
- **A second authority for HTTPS**, so that what clients are told to trust has no bearing on who may join.
- **Certificates are reloaded by looking at the files**, not on a signal: a renewal tool needs no hook.

## Found on the way

- The TOML parser quotes the line at fault, so a slip in `secret_key = "…"` would have put the secret in the log.
  Errors now give only the line's number and its setting's name.
- A limited key that reads `log/P` is judged by the line at P. If there is none yet it must be refused there and then:
  passed on, it would read whatever another bucket wrote a moment later.
- `raft`'s `prost-codec` feature does not remove `protobuf` 2 and its advisory: the dependency is unconditional.

The steps of this mechanism are in [the design](../../docs/design/administration.md#keys-in-detail).
