# A write that a front or a balancer had refused took effect later

**How it showed.** A model that checked a record of requests against the promises found it. A write got 507, and later replaced an acknowledged one.

**Cause.** The first attempt lay at a frozen server. The second was refused before it was ordered, and that answer was passed on.

**Fix.** While another attempt may take effect, a front repeats a write that is refused for room or quota, until the log has settled it. Later writes of the key wait. The balancers answer a plain 503 to a later attempt's 401, 403, 507 or `503 SlowDown`. The first fix forgot the last of these: a model that tested it then saw 22 keys of 30 go back to a refused value.

**Cost.** A balancer does so even if its first attempt reached no server. It repeats a write after any 503, so a token's write no longer gets `SlowDown` through it.

**Test.** `a_refusal_is_not_passed_on_while_an_earlier_attempt_may_take_effect`, and “no balancer says slow down while an earlier attempt may take effect” (since removed or renamed).
