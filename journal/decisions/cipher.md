# The cipher between servers

**What holds now.** The records between servers are encrypted by `ring` on processors that have vector AES but no AVX-512, and by `aws-lc` on all others. The handshake and HTTPS always use `aws-lc`. The bytes on the wire are the same.

## The problem

Each byte of `live` passes the cipher 10.4 times. That took 1.7 CPU-seconds a GB on Zen 4, but 4.1 on Zen 3, where it was the second largest cost. `aws-lc` uses the vector instructions for AES only together with AVX-512, which Zen 3 lacks.

## Options

Each figure is from one profile of 25 servers under `live` on Zen 3, in CPU-seconds a GB. They were taken on two machines, at 750 and 700 MB/s.

| | cipher | copies and zeroing |
|---|---|---|
| `aws-lc` | 4.1 | 1.8 |
| **`ring`** | 2.0 | 2.2 |

`ring` encrypts only in place, so each record is first copied into the buffer that is sent. `aws-lc` could encrypt while copying. The net gain is between 1.2 and 1.7.

At first we took `ring` everywhere, and guessed that it would cost little with AVX-512. **It cost two thirds more there.** These are µs for a record of 16 KiB on one core of an Ice Lake, twice.
*Cold* bytes come from or go to a buffer of 1 GiB, as a server's mostly come from memory.

| | `ring` | `aws-lc` |
|---|---|---|
| in place, in the cache | 3.08, 3.07 | 1.79, 1.76 |
| from cold bytes, as in sending | 5.31, 5.03 | **3.14, 3.06** |
| in place and then copied to cold bytes, as in receiving | 5.67, 5.43 | **4.40, 4.16** |
| straight into cold bytes | | 3.19, 3.11 |

Encrypting while copying hides the wait for memory. For records of 200 bytes the two are level. With 5.2 passes each way, the bold cells save 1.05 CPU-seconds a GB of `live`, by arithmetic. So the processor now chooses.

The last row would save 0.35 more, but `aws-lc` wants initialized memory to write to, and zeroing a frame costs as much as that.

Reading a large frame straight into its own buffer would save the copy after decryption, but only for what follows its first 256 KiB. We estimate 0.2, and did not build it.
