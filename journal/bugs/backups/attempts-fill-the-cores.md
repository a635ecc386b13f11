# A crowd's attempts took all the processors' time, and nothing was stored

**Found by** the suite. In one run of three, a bare majority on one core stored 1,304, 902, 394 and 247 values in successive periods, of a possible 2,048.
Models that measured overload had seen the same [with small values](../data-loss/overload-is-noticed-late.md#small-values).

**How it showed.** Clients gave up after a second, and connected again. With 4,000 of them sending 128 KiB to five of nine servers on one core, under ten writes a second were stored from the tenth second on, of about 400.
The core was full, and its profile had no MD5 or coding near the top: it accepted, parsed, authorised, refused, and discarded bodies.

**Causes.**

- An attempt cost about 250 µs, or a tenth of a write. [The turnstile](../../decisions/turnstile.md) bounded the writes, but nothing bounded the attempts.
- A client that leaves behind an unread body cannot be noticed, since its FIN waits behind that body. So its body was read and discarded after the refusal.
- The attempts made every write late, so the turnstile's window fell to one or two values. A pack of those costs nearly as much as one of ten, so less still was stored, and no sooner.

**Fix.** [A porch](../../../crates/s3/src/budget/porch.rs). While many uploads of one access key are being refused or abandoned, each one that is served lets in two of that key's new connections.
The others wait with nothing read, and are closed if they hang up, or get a `SlowDown` after 3 s. A client that has left answers that with a reset, so its body is never copied. The turnstile's least window is 256 KiB, not 32.

[An earlier porch](../../patches/overload-porch.patch) had failed. This one differs in tying admissions to writes, and in what it does at the end of the wait.

These are single runs on one core of a crowded machine. "Before" is a release build. The others are barely optimised, and took 64 patient clients' writes at 300 and 500 a second.

| stored in each second, from the tenth | 128 KiB, four of nine down | 4 KiB, all nine up |
|---|---|---|
| before; 4,000 and 10,000 clients | 0 to 10 | mostly under 10 |
| a porch that lets its connections in after 4 s; 4,000 | 0 to 9 | |
| one that refuses them; 3,000 and 4,500 | 67 to 164 | 13 to 423 |
| the same, with 2,400 and 4,000 | 32 to 231 | 157 to 748 |
| **and the larger window** | 99 to 279 | 147 to 1,048 |

The window's gain is within the noise of such runs, but a trace showed it at one or two values in the worst seconds. Offered 13 times their rate or more, those slow builds still stored next to nothing in some seconds.

**Cost.** While a key has such a crowd at a server, and for up to 5 s afterwards, its uploads on new connections may wait 3 s there. A `SlowDown` from the porch is counted in the metrics, but is not in the access log, and has no CORS headers.
Whoever knows the key's id can use up its passes meanwhile, but can neither begin nor prolong that state.

**Tests.** `a_bare_majority_on_one_core_serves_a_crowd_steadily` and `servers_on_one_core_serve_a_crowd_with_small_values_steadily`, which the old servers failed only at times.
`a_crowd_that_abandons_its_uploads_is_refused_unread_and_nobody_else_is` and `a_delay_that_no_window_shortens_never_leaves_one_value_in_a_pack` do not depend on the machine.

[Other crowds can still cause a collapse](../data-loss/overload-is-noticed-late.md).
