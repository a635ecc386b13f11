# A budget for repeats

**What holds now.** Our client, the front and the load generator share one piece of logic, `client/src/repeats.rs`. A request that got `SlowDown` needs a ticket to be sent again.
For 2 s after a `SlowDown` or a timeout, a client asks before it sends a body, and waits up to four timeouts for a server that is serving.

## The problem

`benchmarks/overload` offers 25 servers behind links of 30 Mbit/s 1.5 times their peak, in values of 64 KiB, from clients that leave after a second of silence.
`ef3e5266` stored 36% of its peak, and 17,376 attempts timed out against 108 that were refused. Ten seconds after the flood, half of the peak still had a p99 of 10 s.
