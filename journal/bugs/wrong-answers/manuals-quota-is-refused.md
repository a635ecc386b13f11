# The manual's quota was refused

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** `bucket quota acme --bytes 500G` exited with 2, so a pasted block left a customer with no quota.

**Cause.** The unit is `GB`, and nothing ran the manual's commands.

**Fix.** The page is corrected, and a test gives every command in the manual's shell blocks to the parser, but for those with a variable.

**Cost.** None.

**Test.** `every_command_in_the_manual_can_be_parsed`.
