# A large upload behind a slow one of its key is given up

**Found by** a model, as a tester of [the fix for a jammed spool](full-spool-jams-on-rewrites.md). `f2a1a64e` has it too.

**How it showed.** One upload of a key took 75 s. A later one with the same token, of 40 MB through a spool of 32 MiB, took a second. It got `400 RequestTimeout` after 31 s, and the key ended with the earlier value. With the default spool, 300 MB did the same.

**Cause.** The later upload leaves the spool for one attempt at a server. Its last piece is kept back until its turn, and the server gave the body up after 30 s. Nothing was left to send again.

**Tried.** Holding the later upload back in the spool until its turn stored both. But it kept the spool full for as long as the earlier one lasted, and one server's death then lost 3 of another token's 9 segments. That is worse, so we undid it.

**Fix.** An attempt that begins before its turn says `Shardwright-Ordered: early`. A server waits for such a body for as long as its connection lives.

**Cost.** If a front's machine dies with such an attempt open, the server keeps the upload's place until TCP's probes fail, and not for 30 s. Any client with the right to write can ask for that, but could keep a place with a byte now and then too. A server of `f2a1a64e` still gives the body up.

**Test.** `a_large_upload_outlasts_a_slow_one_of_its_key`.
