# With 4 of 25 down, 400 bytes of key and headers took the disk over 2.5 times

**Found by** a model that measured the disk.

**How it showed.** With values of 64 KiB, shares and index settled at 2.503 times the live bytes. `16c6663` took 2.497.

**Cause.** The code takes 2.333 times, which leaves 520 bytes for each value on each of 21 servers. Since `16c6663`, each extent has gained a hash of 16 bytes, and our client gives each write an id.
The index's LZ4 saves nothing of random text, although a byte of Base64 carries only six bits, and no byte of a header carries eight.

**Fix.** A table's directory repeats each block's last key, so blocks of long keys have up to 32 KiB, not 4. That was not enough.
From level 12 on, a block of values' rows is stored in Deflate, if they still average 256 bytes after LZ4 and that saves a sixteenth (`store/src/index/block.rs`). Keys and values each get their own code.
Zstandard would be quicker, but is a new dependency, for few rows.

| shares and index, one run each | before | larger blocks | and Deflate |
|---|---|---|---|
| the test: 1,680 keys of 400 letters, with ids | 2.546 | 2.528 | 2.481 |
| 100 bytes of key and 300 of headers in Base64, without ids | 2.503 | 2.504 | 2.464 |

The last figure is for 2 GB of values, and the two before it for 0.4. The whole data directories then took 2.474: each voter had no archive left, and under 1 MB of Raft log and ballast.

Keys drawn from 90 characters, with ids, took 2.509 in that test before keys had a code of their own, so such keys are at the limit. Its fixed costs, of about 0.005, fade with more data.

**Cost.** Such blocks take longer to write and to read when they are not cached. On three cores of a busy machine, three voters of 48 MiB filled with 45,000 random keys of 1,000 bytes in about 160 s, and `6bfd556f` with 28,000 in about 40 s (one run each).
Deflate took two thirds of one server's processor time then. Shorter rows cost nothing more. Tables from before level 12 shrink only when they are next compacted.

**Tests.** `keys_of_400_bytes_keep_the_promise_with_four_servers_away` and `only_long_rows_of_text_make_a_dense_block`.
