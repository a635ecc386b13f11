# One token made a server stop accepting connections

**How it showed.** A token filled the limit on connections with waiting reads, and put their key four times a second. The server then answered no new connection, not even the token's revocation.

**Cause.** A request with a credential has a second's grace before its connection is taken from it. Each wake-up authenticated the read again, and that renewed the grace. The server had chosen those connections to
make room, chose no others, and accepted nothing until they ended. Pipelined requests could renew it too.

**Fix.** A timer ends every connection one second after it was told to make room, whatever it does meanwhile. And a request gets its grace only once, so a read that has long been waiting goes at once.

**Cost.** A connection that was chosen is now closed even if others have made room within that second.

**Test.** `reads_that_are_woken_again_and_again_do_not_keep_a_new_client_out`.

**Tried against it.** A token overfilled a limit of 512 connections with pipelined waiting reads, pipelined puts, trickled and refused bodies, and unread downloads. Every other client's request succeeded.
While it kept dialling, a put and a get on new connections took up to 8 s together, since only a 64th of the connections are told to make room in each second.
