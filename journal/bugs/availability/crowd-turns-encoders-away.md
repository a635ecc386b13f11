# A crowd can keep an encoder out of a front

**Open.** It is what remains of [a front's collapse](front-collapses.md), and was found by a model, in fixing that.

**How it shows.** ffmpeg fails with "Connection timed out", or falls behind. It takes a front that encoders share with other clients, and one of these:

- The front is overloaded, and has had no encoder's write for a minute. It then lets the kernel's queue fill, and a new encoder is turned away with the rest.
- Others offer about twice its peak, and repeat what times out. It then cannot even accept and close their connections as fast as they come. In one run, 5 of 8 ffmpegs failed.
- It is paused until others have filled that queue, which holds 4,096.
- It is overloaded and serves HTTPS. An encoder's handshake then waits in the line like any other.

**Cause.** Nothing tells an encoder's connection from another until it has been accepted, and under TLS until its handshake has been paid for.

**What would end it.** A port for encoders alone, which is never paced. That has not been built. A second front gives the same today.

**Test.** `an_encoder_can_connect_though_a_crowd_has_filled_the_ports_queue` is an expected failure, and shows the pause.
