# After a reload of HAProxy, an older playlist replaced a newer one

**Found by** a model that tested live video.

**How it showed.** HAProxy was reloaded during an outage of ten seconds. Four events of four then lacked their last segments and their end for good, a thumbnail stayed old, and deleted segments stayed.

**Cause.** Each reload started another front, and ffmpeg's new connections went to that. The two sent their spools side by side.

The same tester found two more harms of the change of fronts. The old one refused some connections as it left the shared port, so HAProxy took its front to be down, and carried a persistent ffmpeg itself. And reloads a second apart lost 48 objects of 6,741.

**Fix.** The first front serves on, with the new file's servers. It holds an abstract socket whose name stands for its HAProxy, address, program, domains and certificate authorities.
A later front that finds its own name taken stands by, and takes over if the first one dies.

Dating playlists by their arrival would have mended those alone.

**What remains.** A front that differs still takes over at once, as does that of a new master (`-sf`), so [the order can be lost](balancer-reorders-writes.md) if the old one has a backlog then.

**Cost.** One idle process after a reload. A reload no longer replaces a front that hangs.

**Tests.** “writes keep their order across a reload of haproxy in an outage” (since removed or renamed) and “a reload of haproxy with other domains replaces its front” (since removed or renamed).
