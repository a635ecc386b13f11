# With F servers down, or one dead drive, the flash was never emptied

**Found by** a model that tested full disks.

**How it showed.** Large objects filled the flash while the drives stayed empty. Every put then got `SlowDown` until the outage ended.

**Cause.** Volumes are small during an outage, so merging put off any pack that was nearly as large as one. A client's full pack is.

**Fix.** A server [empties its own flash](../../decisions/flash-overflow.md) when merging does not.

**Cost.** See that entry.

**Test.** The scenarios `flash_is_emptied_onto_the_drives_while_f_servers_are_down` and `writes_go_on_beside_servers_whose_only_drive_is_dead`.
