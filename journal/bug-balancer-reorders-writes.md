# A balancer reorders the writes of a key that is no playlist

**Found by** a model that tested clients and connectors.

**How it showed.** Through nginx, ffmpeg's `-update 1` left an older picture, and a fast conversion with `-http_persistent` left segments that it had deleted.

**Cause.** ffmpeg does not wait for answers. nginx reads a connection's next request only when the last has ended, so it cannot know of a pipelined put. And both programs move a frozen server's writes to others in any order.

**Fix.** HAProxy passes ffmpeg's writes of anything but segments and playlists to its own front. A segment's delete can still pass its put there while a server fails: without `-http_persistent`, or after a reload that [replaces the front](bug-reload-makes-two-fronts.md).

It is open for nginx, which can neither start a front nor pass some of a port's connections on. The servers order playlists by their write ids, but that takes two rows for a week, which is too much for every segment.

**Cost.** One more hop for those writes.

**Tests.** `the_versions_of_a_picture_keep_their_order_past_a_frozen_server` and `a_delete_follows_its_pipelined_put`. Both are expected failures with nginx.
