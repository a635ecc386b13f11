# Two fronts with one host name refuse each other's playlists

**Found by** a model, by reading.

**How it showed.** A token's playlist went through a front whose clock was a minute ahead, and then through another. The second got 409.

**Cause.** The servers order a playlist's versions by their dates if they come under one sender's name. A front's was its host name and its `--listen`, which machines from one image share.

**Fix.** The name is a hash of the host name, `/etc/machine-id`, the address that the front has bound, and the one from which it reaches the servers. A random name or the kernel's boot id would not outlast a restart, and a dead front's late copy could then replace a newer playlist.

**Cost.** The name changes once, at the upgrade, and whenever the machine's address does. Machines that share all four, or the first three and list their servers by name, still share it.

**Test.** `a_playlist_can_move_to_a_front_whose_clock_is_behind`, whose two fronts differ only in their ports.
