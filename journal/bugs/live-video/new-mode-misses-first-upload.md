# An upload just after `bucket stream` was not streamed

**How it showed.** On two sets of three, a script began an upload as soon as the command had ended. 14 of 24 could not be read while they arrived. Likewise, 3 of 12 reads just after `bucket open` got 403.

**Cause.** A server decides that when an upload begins, from its own copy of the configuration, which was a moment old.

**Fix.** `bucket stream`, `ingest`, `wait` and `open` end by having every listed server read the modes, which brings its copy up to date. Confirming the copy for each upload would cost other prefixes a round.
That left the HTTP requests behind them. So from level 12 on, the server that takes such a change has all others catch up before it answers.

**Cost.** Such a change waits up to 2 s for a frozen server, which then goes by its old copy for a moment when it thaws.

**Test.** `every_server_is_told_of_a_new_mode_before_the_command_ends`, `every_server_goes_by_a_setting_as_soon_as_it_is_answered`.
