# What no recovery can know

A model that gathered the documents' admissions listed these as possible bugs. Each was read against the code. The first three have been reproduced, [the second](../bugs/data-loss/voters-resumed-together.md) only in the model checker, and are known issues.

| admission | verdict |
|---|---|
| Old voters acknowledge writes after `--fenced`. | [No fix is possible.](../bugs/backups/recovery-beside-old-majority.md) A majority that neither the command nor a recovered server can reach sees only a partition, in which it must serve. A lease from outside would be one more thing that stops the cluster. |
| Several voters that go back with their memory, unnoticed, can lose a write. | [No protocol covers that](../../docs/design/elections.md#a-voter-that-goes-back-with-its-memory) without larger quorums, and the waits for those do not fit into promise 4. |
| A snapshot of `shares/`, or a power cut just after a mount, lets the wrong copy pass for the current one. | [Both copies have the same label,](../bugs/data-loss/shares-moved-while-running.md) and the server has had no moment in which to change one. The mount then hides that server's newest shares, which counts as one of the F failures. |
| A replay's condition is not checked again. | No bug. It held when the write was ordered, and the client may have been told so. A second check could only undo that write, because an earlier one's bytes are gone. No newer write is harmed: it cancels the replay, or gets 503. |
| A directory that was copied by hand waits for dead voters. | `cluster go-on` ends the wait, and `status` names it (`a_copied_log_says_why_it_waits_and_goes_on_at_an_operators_word`). |
