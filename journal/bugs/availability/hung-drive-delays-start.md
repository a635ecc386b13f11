# A drive that hung while it was opened kept its server down for 60 s

**How it showed.** With such a drive on two of three servers, the first write succeeded after 60 s, and the drives stayed `opening`.

**Cause.** The whole server waited for its drives, so as not to repair their shares. Nothing watched the calls that open one.

**Fix.** The server waits 2 s, and only repair waits longer. Opening reports each file that it has dealt with, and a drive that reports none for twice `request_timeout_ms` has failed. If it answers after all, it is used.

**Cost.** A server whose drives open slowly is `recovering` meanwhile, where it was down.

**Test.** `a_drive_that_hangs_while_it_is_opened_fails_and_does_not_keep_its_server_down`.

**Tried against it.** A hung drive on every server, drives whose every `open` took a second, and a stop and a start beside a hung drive. Writes succeeded within seconds, and `lost` said `unreachable`, never `gone`.
