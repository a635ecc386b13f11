# The commands for many sets

**What holds now.** `cluster add-set` and `cluster drain` change a running `cluster up` by leaving files in its directory, which
it polls. The first sets take one block of ports, and each added set takes the next. A server tries a peer's learned address
first, and then the configured one.

**Problem.** `cluster up` has to run 1,000 processes, and gain and lose sets while it runs. These are choices of
design; none of the alternatives was built or timed.

**Telling a running `cluster up`.** A Unix socket in the directory was the first thought. Its path may
have only about 100 bytes, and the change would have to be written down anyway for the next resume. So
the record is the message: `add-set` and `drain` leave an empty file in `sets/`, which `cluster up`
reads ten times a second. An addition that was cut short has no such file, and is never started.

**A removed server's exit** looks the same as that of one sent SIGTERM. So `cluster up` asks the cluster
before it strikes a set off, and a drain that nobody follows still ends tidily.

**Ports.** Server i could serve on PORT+i for ever only if peers listened far above, which from most
starting points is among the ports that the kernel gives to outgoing connections. So the founders take
one block, and each added set takes the next.

**A stale address.** The catalog can be corrected only by a cluster that runs, so its address must not
displace the configured one. Every dial tries the learned address and then the configured. Remembering
which worked would save up to a second a dial, but could keep a server tied to a replaced machine.

**The load generator** took servers in the order of their ids, so a read tended to follow its write
into the same set, and every thread connected to every server. Now each thread has a random group of
at least 32, in a random order.
