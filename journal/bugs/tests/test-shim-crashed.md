# The shim crashed a server that synced a file in memory

**How it showed.** `a_server_does_not_restart_itself_while_a_replaced_file_waits_for_room` failed whenever the periodic check found the file before the test's put did: in 3 of 3 runs with that put delayed.

**Cause.** A replaced file that finds no room is moved into memory, where its path has no directory. The shim looked for one, and followed a null pointer.

**Fix.** The shim lets such a sync pass. The servers are unchanged.

**Cost.** None.

**Test.** That one.
