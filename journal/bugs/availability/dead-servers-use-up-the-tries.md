# Dead servers use up the tries of nginx and of a front

**Found by** a model, as a tester.

**How it showed.** With 12 of 25 servers dead, nginx gave 500 for one PUT in 300, which no server had received. A front gave 503 for 1 of 30 waiting reads.

**Cause.** Each of nginx's tries is a redirect, and it allows ten. Its own repeats cannot be used, since they send a PUT again that a server has received. A front counted its 5 s for repeats from a read's start, so one that had waited got three tries.

**Fix.** nginx finds a live server with a health check, which may try them all, and sends the write there. A front counts from the first failure.

**Cost.** nginx needs its `auth_request` module. A write that two servers have not received costs a health check and a new connection.

**Test.** `nginx_finds_a_live_server_for_a_write_however_many_are_dead` and `a_read_that_has_waited_for_long_is_repeated_like_a_new_one`.
