# A crowd could keep an encoder out of a front

It was what remained of [a front's collapse](front-collapses.md), and was found by a model, in fixing that.

**How it showed.** ffmpeg failed with "Connection timed out", or fell behind. It took a front that encoders share with other clients, and one of these:

- The front is overloaded, and has had no encoder's write for a minute. It then lets the kernel's queue fill, and a new encoder is turned away with the rest.
- Others offer about twice its peak, and repeat what times out. It then cannot even accept and close their connections as fast as they come. In one run, 5 of 8 ffmpegs failed.
- It is paused until others have filled that queue, which holds 4,096.
- It is overloaded and serves HTTPS. An encoder's handshake then waits in the line like any other.

**Cause.** Nothing tells an encoder's connection from another until it has been accepted, and under TLS until its handshake has been paid for.

**Fix.** `--listen-encoders` opens a second port, which has no line, and the manual's commands use it. The first port still takes encoders, and favours them as before, but on that port nothing can protect them from the cases above.
It has no default. Any, such as the next port, would stop a second front on the same machine from starting.

**Cost.** Under a low limit on open files, each port takes half as many connections. Writes keep their order only within one port.

**Tests.** `an_encoder_stores_its_segments_though_a_crowd_has_filled_the_other_ports_queue` replaces the expected failure, which had one port. `benchmarks/front-limit` has [the figures](../../decisions/line-at-a-front.md#with-a-port-for-encoders).
