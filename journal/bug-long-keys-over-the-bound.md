# With 4 of 25 down, 400 bytes of key and headers take the disk over 2.5 times

**Found by** a model that measured the disk.

**How it shows.** With values of 64 KiB, shares and index settle at 2.503 times the live bytes. `16c6663` took 2.497.

**Cause.** The shares take 2.33 times, which leaves about 500 bytes for each key on each of 21 voters. We have not traced what has grown since `16c6663`.

**Why it is open.** Smaller rows are a change of format. No fix has been tried.

**Test.** `keys_of_400_bytes_keep_the_promise_with_four_servers_away` is expected to fail.
