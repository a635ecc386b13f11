# One customer's refused requests for tokens held up everybody's writes

**Found by** a model, as a tester.

**How it showed.** A bucket's admin with its 1,000 tokens asked for more on 6,000 connections. Another customer's encoder waited 8.1 s at the median, and 5 of its 12 writes got 503. With `f2a1a64e` it waited 3.2 s.

**Cause.** Each request has every voter scan the bucket's tokens, and nothing limited how many were under way. Since expired tokens stopped counting against the limit, it also read all 1,000 records.

**Fix.** It reads those only if some token of the cluster has expired, and each request forgets 16 of those. Requests that issue or revoke take turns with listings, so a server has at most 131 under way.

**Cost.** One server issues no more than 131 tokens in each round of the voters.

**Test.** `a_refused_token_costs_no_more_for_the_rule_on_expired_ones`. `only_so_many_requests_for_tokens_are_under_way` has the limit.
