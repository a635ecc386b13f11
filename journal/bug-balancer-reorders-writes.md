# A balancer reorders the writes of a key that is no playlist

**Found by** a model that tested clients and connectors.

**How it showed.** Through nginx, ffmpeg's `-update 1` left an older picture, and a fast conversion with `-http_persistent` left segments that it had deleted.

**Cause.** ffmpeg does not wait for answers. nginx reads a connection's next request only when the last has ended, so it cannot know of a pipelined put. And both programs move a frozen server's writes to others in any order.

**Fix.** HAProxy passes all of ffmpeg's writes to its own front. At first it kept segments and playlists, so a segment's delete could pass its put:
for 5 segments of 20 when a server froze, and with no fault at all while the put was still arriving.

It is open for nginx, which can neither start a front nor pass some of a port's connections on. The servers order playlists by their write ids, but that takes two rows for a week, which is too much for every segment.

It is open for HAProxy too, whenever two writes do not pass one front:

- **That front is down.** HAProxy is then like nginx.
- **It starts, ends, or fails to start.** One write may wait for it, for 1 s or in HAProxy's first seconds for 5 s, while the next goes straight on. A configuration cannot end all those waits at one moment.
- **A reload [replaces it](bug-reload-makes-two-fronts.md)** while it has a backlog. The new front cannot wait for the old one, which keeps a persistent encoder for as long as that runs.

**Cost.** ffmpeg's segments pass through the front and share its spool, in place of a second pass through HAProxy.

**Tests.** `the_versions_of_a_picture_keep_their_order_past_a_frozen_server`, `a_delete_follows_its_pipelined_put` and `a_segments_delete_follows_its_put_that_is_still_arriving`, which are expected failures with nginx,
and `a_segments_delete_follows_its_put_through_haproxy_past_a_frozen_server`.
HAProxy's expected failures are `haproxy_keeps_a_pictures_order_while_its_front_is_down`, `haproxy_keeps_a_delete_behind_its_put_while_its_front_is_down` and `writes_keep_their_order_across_a_reload_that_replaces_haproxys_front`.
