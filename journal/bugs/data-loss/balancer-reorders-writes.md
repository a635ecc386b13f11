# A balancer reorders the writes of a key that is no playlist

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): the printed files refuse a token's write. What follows is from before that.

**Found by** a model that tested clients and connectors.

**How it showed.** Through nginx, ffmpeg's `-update 1` left an older picture, and a fast conversion with `-http_persistent` left segments that it had deleted.

**Cause.** ffmpeg does not wait for answers. nginx reads a connection's next request only when the last has ended, so it cannot know of a pipelined put. And both programs move a frozen server's writes to others in any order.

**Fix.** HAProxy passes ffmpeg's writes of anything but segments and playlists to its own front. Without TLS or `-http_persistent`, a segment's delete can still pass its put.
It did for 5 segments of 20 when a server froze, and with no fault at all while the put was still arriving.

**Tried and undone.** Passing all of ffmpeg's writes to that front kept those deletes in order. But a model that tested live video found that it broke two things that matter more:

- A DASH manifest was [not published beside a recording](manifest-waits-for-recording.md). That was the front's own bug, and is fixed.
- When an encoder fell silent and a standby took over with the same token, the manifest stood still for 52 s, and not 2.4 s. A front keeps a key's writes in order, so the silent encoder's open put held its key until it was cut off.
  [The manual promises that wait](../../../docs/encoders.md#what-it-does-with-a-request) of a front, but not of HAProxy. “haproxy stores a standbys segment while the first encoders upload is open” (since removed or renamed) now tests that.

It is open for nginx, which can neither start a front nor pass some of a port's connections on. The servers order playlists by their write ids, but that takes two rows for a week, which is too much for every segment.

It is open for HAProxy too, whenever two writes do not pass one front:

- **That front is down.** HAProxy is then like nginx.
- **It starts, ends, or fails to start.** One write may wait for it, for 1 s or in HAProxy's first seconds for 5 s, while the next goes straight on. A configuration cannot end all those waits at one moment.
- **A reload [replaces it](reload-makes-two-fronts.md)** while it has a backlog. The new front cannot wait for the old one, which keeps a persistent encoder for as long as that runs.

**Cost.** One more hop for the writes that the front takes.

**Tests.** `the_versions_of_a_picture_keep_their_order_past_a_frozen_server` and `a_delete_follows_its_pipelined_put` are expected failures with nginx,
and `a_segments_delete_follows_its_put_that_is_still_arriving` is one with both programs.
HAProxy's others are “a segments delete follows its put through haproxy past a frozen server” (since removed or renamed), “haproxy keeps a pictures order while its front is down” (since removed or renamed), “haproxy keeps a delete behind its put while its front is down” (since removed or renamed) and “writes keep their order across a reload that replaces haproxys front” (since removed or renamed).
