# Behind a balancer, a copy that named its source in the query undid later writes

**How it showed.** A token's PUT with `?x-amz-copy-source=` met a paused server, and HAProxy sent it to another. When the first woke it copied again, over 4 of 4 later values.

**Cause.** The balancers [repeat no copy](balancer-repeats-write.md), but knew one only by its header. They gave this one an id, which the servers ignored for a copy.

**Fix.** Both configurations look in the query too. No pattern matches every spelling, so a server also refuses a copy that has an id.

**Cost.** Behind a configuration that was printed earlier, such a copy gets 400.

**Test.** `a_copy_that_a_balancer_might_repeat_is_refused`.
