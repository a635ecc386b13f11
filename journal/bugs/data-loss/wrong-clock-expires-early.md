# One wrong clock deleted objects that were seconds old

**How it showed.** The leader's clock ran 40 days ahead for three seconds, and everything under a rule of 30 days was deleted. Objects written through a
server that was 12 minutes behind went at once under a rule of 10 minutes. The same held for unfinished uploads.

**Cause.** An object's age was the leader's clock minus its gateway's, and both were taken on trust.

**Fix.** Every ping carries the sender's time of day, and [the time](../../../docs/design/time.md#the-time) is what F+1 clocks agree on. The leader dates each
batch when it puts it in the log, and expires by readings that F+1 voters have shown. Merging by age uses the majority's time too.

Two simpler designs fall short. Refusing writes at a server with a wrong clock turns a wrong clock into an outage. A replicated clock that only rises would stay
40 days ahead after one moment in which a fast clock could not be outvoted, and so would every later date. Only the lower bound is therefore kept in the state.

A dead server's last reading still counts for dating, so that one wrong clock among the rest is outvoted. If too few clocks are known for that, dates take the later bound and
expiry the earlier, and objects expire late.

**Cost.** An expiry comes up to an interval between pings later, 250 ms by default. A batch's Raft entry has 12 more bytes, after the record. The cluster metadata has a
version 7. Entries and rows of earlier builds are read, and replayed, as before. Dates that an earlier build got wrong stay as they are.

**Tests.** `one_wrong_clock_in_each_set_makes_nothing_expire_early_and_expiry_goes_on`, and
`two_wrong_clocks_of_five_never_narrow_the_time_wrongly_however_few_are_heard` for the arithmetic. The simulator had accepted any delete under a rule as an expiry. It now judges each by the true time
(`nothing_expires_early_in_ordinary_runs_while_f_clocks_are_wrong`), and catches both halves of this bug (`dating_or_expiring_by_one_clock_is_caught`).
