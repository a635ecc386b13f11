# Voters whose logs had been emptied began an empty history

**How it showed.** An operator settled a fork by [the runbook](../../../docs/runbooks/old-disks.md#the-history-has-diverged), but ran `format --abandon-history` on F+1 voters, which is more than it asks for. They elected one of themselves, and answered 404 for every key.
The voter that was to be kept then halted alone, as if its history had been given up. It was enough that this voter started late. If it had never halted, that happened even while it ran, since the others [ignored its log](given-up-voter-returns-early.md).

**Cause.** An emptied voter stood for election like any other.

**Fix.** It does not stand while its log is empty (`consensus/src/voter/driver/history.rs`). It still votes.

**Cost.** If no voter that has halted is kept, the emptied ones wait for ever, and `status` says that they take entries only from such a voter. The runbook now says to keep one.

**Test.** `voters_whose_logs_were_emptied_do_not_begin_an_empty_history`.
