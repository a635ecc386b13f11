# The cipher between servers

**What holds now.** The records between servers are encrypted by `ring`. The handshake and HTTPS still use `aws-lc`. The bytes on the wire are unchanged.

## The problem

Each byte of `live` passes the cipher 10.4 times. That took 1.7 CPU-seconds a GB on Zen 4, but 4.1 on Zen 3, where it was the second largest cost. `aws-lc` uses the vector instructions for AES only together with AVX-512, which Zen 3 lacks.

## Options

Each figure is from one profile of 25 servers under `live` on Zen 3, in CPU-seconds a GB. They were taken on two machines, at 750 and 700 MB/s.

| | cipher | copies and zeroing |
|---|---|---|
| `aws-lc` | 4.1 | 1.8 |
| **`ring`** | 2.0 | 2.2 |

`ring` encrypts only in place, so each record is first copied into the buffer that is sent. `aws-lc` could encrypt while copying. The net gain is between 1.2 and 1.7.

Choosing by processor would need two ciphers and a test of its features. We took one library everywhere. **With AVX-512, `ring` was not timed against `aws-lc`,** and it may cost a little there: at least the copy.

Reading a large frame straight into its own buffer would save the copy after decryption, but only for what follows its first 256 KiB. We estimate 0.2, and did not build it.
