# Replacing a machine, and keeping the old one out

**What holds now.** A machine that replaces another gets a certificate with a higher *certificate version*, which this entry calls
its *tenure*. Its peers then refuse the old machine in the TLS handshake, and that one exits. Each server saves the others' new
addresses, so it can start after they have all moved. [Operations](../../docs/operations.md) has the runbook.

## The problem

A new machine can take a seat by rejoining, and say where it is in a record. Reading that code showed two holes.

1. If the old machine wakes, it is told that its disk is old, and does what it should for that: it rejoins. That
   deposes its successor, which rejoins in turn, for ever. Meanwhile each takes the other's connections, since
   the newest connection to a server carries its frames.
2. A subscriber has no catalog until it has found a voter. Once all the voters in its file had moved, it could
   not have started again.

## Telling two machines apart

Only the last was built, so there are no figures to compare.

| option | trouble |
|---|---|
| A server whose seat was taken stops instead of rejoining. | It cannot tell that from a restored old disk, which must rejoin. And an old machine with an empty disk knows nothing. |
| The rejoin record must come from the address in the catalog, which a command changes. | The command needs a majority, addresses are reused, and the two still take each other's connections. |
| **The successor's certificate has a higher tenure, and lower ones are refused in the handshake.** | A custom certificate verifier, and one atomic load for each turn of a connection. |

The third needs no running cluster, acts from the successor's first handshake, and also revokes the key on a
machine that may have left the building. The refusal is TLS's `certificate_revoked` alert, which only an
authenticated peer can send, so the old machine can believe it and exit. Connections that it already has are
dropped when they next move, which covers one that was only paused.

A tenure is the time in seconds, or one more than the last if that is greater. So two copies of the cluster's
directory do not issue the same one, and a wrong clock does no harm. Safety does not rest on any of this: a
server that has not heard of the successor may still sponsor the old machine once, which costs one more rejoin.

Moves and tenures go into the catalog, and each server copies them into a note that it reads before it listens.

## Versions

Checking what an unknown version does found one way to lose data. The directory's version was only in
`identity`, which a server deletes when it gives up its seat, keeping its shares. An older program would then
have rejoined and taken those shares for its own format. The version now has a note of its own as well, and
either is enough to refuse, before anything is written.

The steps of this mechanism are in [the design](../../docs/design/catching-up.md#a-rejoin).
