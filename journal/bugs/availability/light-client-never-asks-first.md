# A steering client with few requests never asked before it sent a body

**Seen.** One segment was put through a front whose 25 stand-in servers all answered `SlowDown` after 50 ms. In 6 s the front sent its whole body 38 times unasked. Refused bodies are what [made an overload collapse](../../decisions/repeat-budget.md).
No release has a front that asks first, so none was made worse.

**Cause.** So that one server's refusal would pause nobody, a client was strained only when half of all servers had refused it within 0.5 s. An encoder's front does not send so many requests. Asking first hung on the same flag.

**Fix.** A client asks first for 2 s after any `SlowDown`, which costs a put one round trip. Only pauses, longer timeouts and the end of hedging wait for half of the servers.

**Test.** `a_steering_client_asks_first_though_only_one_server_of_many_has_refused`, and `benchmarks/overload --clients steered`.
