# Behind a balancer, one paused server undid later writes

**How it showed.** A server was paused with a token's PUT or DELETE in its socket. After 20 s the balancer sent the request to another server, and the client got its answer. The client then wrote the key again.
When the paused server woke it carried out its copy, and the newer value was gone. Every request had got a 2xx.

**Cause.** Both printed configurations repeat an encoder's writes, since ffmpeg never does, and nothing told the servers that two requests were one.

**Fix.** The balancer gives each such write [an id](../../../docs/load-balancers.md#what-is-sent-twice), with the time at which it first sent it. The state machine remembers the result under a hash of the id, the token and the key, and gives it to later copies.

A pause can outlast any memory. So when an id is forgotten, its token keeps that write's time, and unknown writes that are no newer are refused. One such time for the whole cluster would have let
any token, or one balancer with a fast clock, shut out all others. Comparing it with the servers' time would have made each segment depend on the balancer's clock.

A copy within the store is no longer repeated, since its second attempt may read another version of the source.

**Cost.** Two rows of the index for each such write, about 110 bytes on each voter, for at most a million writes. They are removed by later writes. `Command` and `Refusal` have new variants. Balancers must be given a newly printed configuration.

**Tests.** `a_server_that_wakes_from_a_pause_undoes_no_later_write` with both programs, `a_late_copy_of_a_write_changes_nothing_even_after_a_restart`, and
`a_copy_that_is_older_than_the_ids_kept_is_refused_and_no_other_token_suffers`.

**Tried against it.** Behind both programs, with a paused server and a restart of the others, large and empty values, parts, aborts and forged ids took effect once. [One form of copy did not](balancer-repeats-copy.md).
