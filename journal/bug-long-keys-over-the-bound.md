# With 4 of 25 down, 400 bytes of key and headers take the disk over 2.5 times

**Found by** a model that measured the disk.

**How it shows.** With values of 64 KiB, shares and index settle at 2.503 times the live bytes. `16c6663` took 2.497.

**Cause.** The shares take 2.33 times, which leaves about 500 bytes for each key on each of 21 voters. Since `16c6663`, each extent has gained a hash of 16 bytes.

**Fix, in part.** A table's directory repeats each block's last key, so blocks of long keys now have up to 32 KiB, not 4. That took the index from 0.154 to 0.142 times with keys of 300 bytes. A lookup of a long key that misses the cache reads more.

**Why it is open.** With keys of 400 bytes the test fell only from 2.546 to 2.528. It has 1,680 values, so fixed costs count, and so do the ids that our client gives its writes.

**Test.** `keys_of_400_bytes_keep_the_promise_with_four_servers_away` is expected to fail.
