# One sender's clock shut out other senders' writes

A model that tested the order of the log found it.

**How it showed.** After 17 senders had used a credential, the latest date among them was held against all. An id was forgotten within seconds when a slow clock was outvoted. After the first fix, a client's own id could still name a proxy as its sender, with any date.

**Cause.** Only 16 senders were told apart, and ids aged by a lower bound on the time, which can leap.

**Fix.** Each sender has a row for a week, a signed write's id may be only five minutes ahead, and a client's own ids have senders of their own. Ids age by a clock that skips leaps.

**Cost.** A row for each sender. It needs level 12.

**Test.** `however_many_senders_are_ahead_only_their_own_copies_are_refused`, `a_leap_of_the_time_does_not_age_an_id`, `a_clients_own_id_cannot_name_a_proxy_as_its_sender`.
