# Servers with few cores stored almost nothing for a crowd

**Found by** models that measured [overload](../../decisions/overload.md#what-the-runs-show) on crowded machines.

**How it showed.** Nine servers on one core stored 706 values of 64 KiB a second for 128 clients. For 4,000 clients that sent again after a second of silence, they stored 6.

**Causes.**

- The limiter falls only when a late request has seen 8 MiB delivered, and never below 4 MiB. On each of nine gateways, that is more than a second's work for the core. So clients left just before their writes were done.
- A write whose client had left before it was packed counted as delivered, which kept the limit higher still.
- Bodies were hashed before their fate was known. MD5 alone took 27% of the core, for values that were not stored.

**Fix.** The limiter cannot go lower, since it refuses what exceeds it. At [the turnstile](../../decisions/turnstile.md) a burst only waits, so that now serves every gateway.

- Its window is also bounded by [what was lately stored in time](../../../crates/node/src/admission/pace.rs), down to one value. The time that a write takes alone is not counted, or a slow disk would close the window for good.
- While there is a line, an upload of known length joins it with its body unread. It gives its turn up as soon as its client stalls, so a slow client holds nobody back.
- An abandoned write measures nothing.

With 2,500 such clients, nine servers on one core of a crowded machine then stored 210 to 511 in each second from the fifth on. Before, they stored 7 to 200, and 56 on average. Those are single runs.

**Cost.** On any link, `SlowDown` may now take 3 s to come, and a long line is served newest first. A client that leaves while its body is unread is not noticed, so its connection stays for up to 4 s.
The window begins wide, so that no burst waits on a fast cluster, and a sudden crowd therefore gets little stored for its first 3 to 6 s. We have not measured the highest rate again.

**Test.** `servers_on_one_core_serve_a_crowd_steadily` and `a_bare_majority_on_one_core_serves_a_crowd_steadily`. They tell the builds apart poorly. They demand 307 values in the worst period. On a crowded machine the old servers stored 165 to 688, and so mostly pass; the new ones stored 844 to 1,992.
Run together on two cores, where each crowd takes the other servers' core, the second once failed with 74. So the suite runs them alone.
[Some overload still ends in collapse](../data-loss/overload-is-noticed-late.md).
