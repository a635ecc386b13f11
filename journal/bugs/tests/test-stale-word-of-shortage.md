# A test took an earlier refusal for word of a shortage

**How it showed.** CI failed in `empty_objects_are_refused_in_time_and_deleting_them_makes_room`: a part was accepted, just after five other writes had been refused.

**Cause.** The test fills the voters to the very edge of their room, and each checkpoint takes them back and forth across it. It then takes more space away, and waited for any refusal.
But a voter measures its disk only every half second, so that refusal could be an earlier one. A trace showed the refusal end and begin again within 75 ms, after the space had been taken.

**Fix.** The disks report a fixed free space during these checks, and the test waits until the server has heard that very figure from every voter, and that each has no room for keys. The servers are unchanged.

**Cost.** None.

**Test.** That one.
