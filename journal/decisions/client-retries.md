# Which writes the client repeats

**What holds now.** Our client repeats a request only where that is safe: reads, appends that have an idempotency key, [trims within the log](../bugs/data-loss/repeated-trim.md), and
anything that was certainly not begun. If a put or a delete may have reached a server, the client reports its outcome as unknown.
`Retries::repeat_overwrites` makes it repeat those too, as S3 SDKs do.

**Problem.** After a timeout a write may still be on its way: a paused gateway can wake and propose
it much later. If the client has meanwhile repeated the put, been acknowledged, and written a newer
value, the first attempt overwrites that. The store is linearizable and its user still sees an old
value return. This was reasoned out, not observed. The generator's tests imitate it with a server
that carries out writes late.

**Options.** They differ in what can go wrong, so none was timed.

- Repeat everything, as S3 SDKs do. Simple, and harmless for keys that get one value. Available as
  `Retries::repeat_overwrites`.
- Give puts idempotency keys too. That would be exact, but every voter would have to remember a key
  for every write.
- Repeat only what is safe (reads, keyed appends, trims, and anything certainly not begun), and
  report the rest as unknown. Chosen.

The price of the third is that one paused server would fail a put that any other could have taken. So
a write that gets only one real attempt goes only to a server that has answered within the last
second, if need be a health check. A busy client never pays for that check.

**Own pool.** The line between "not sent" and "unknown" is what history checkers rest on, so the
client drives hyper's connections itself. A request moves to a new connection only when hyper hands
it back unsent, and an abandoned attempt closes its connection.
