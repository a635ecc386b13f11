# Abandoning a history brings back the keys that it revoked

**How it showed.** More than F failures had forked the history, and a key was revoked on one side. The operator kept the other side, and the key worked again. Tokens, policies and lifecycle rules went back too.

**Cause.** `cluster recover` suspends all access, but the runbook settled a fork by removing files.

**Fix.** The runbook now uses `cluster recover --from ID`, which could always keep one side. Removing files is made safe as well:

- We had thought that no record marks the choice. One does: the kept side's first entry of the next era. Applying it suspends all keys, tokens, public access and lifecycle rules, before any client is served.
- That leaves the founding key, which the state machine does not know, and which the operator needs to confirm the rest. So a voter that halts also sets a flag in `era`. If it finds that without `diverged`, it starts only if
  [the lists of revocations](recovery-trusts-the-cluster-file.md) prove that nobody revoked the founding key. Otherwise it names the command.

| option | why not |
|---|---|
| The flag as a file of its own, `halted` | That was the first fix. An operator who removed it along with `diverged` skipped the check. Whoever removes `era` too, on every voter, leaves disks that are the same as if the sides had never met. |
| A new command | It would need the reports, the plan and the new key of `cluster recover`. |
| Halting voters exchange their revocations | The voter that is met may be behind its own side. |
| Refuse every fork that is settled by hand | It breaks the earlier runbook even where that is safe. It would let us delete eras and choices, though. |

**Tests.** `a_key_that_the_abandoned_history_revoked_stays_revoked`, `a_founding_key_that_the_abandoned_history_revoked_stays_revoked`.
