# A test damaged tables that were about to go

**How it showed.** By reading. `rot_in_the_index_is_found_while_running` pauses a server under load, and flips a bit in each of its tables. Of 319 pauses, three met a compaction of the index, and the test then failed each time.

**Cause.** The compaction had read the tables, and its own was still empty. So the damage went with the old files, and the server had no reason to rejoin.

**Fix.** The test pauses the server again if a table is empty. That leaves the few microseconds between a compaction's last read and the creation of its file. The servers are unchanged.

**Cost.** None.

**Test.** That one.
