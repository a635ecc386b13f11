# HAProxy lost large segments, and nginx conditional writes

**How it showed.** A model that tested live video found it. No server failed. Through nginx, a `single_file` recording also ended up empty.

**Cause.** A write that was not to be repeated was dropped when ffmpeg hung up. And ffmpeg ends an empty put of its single file together with the real one, which a balancer can deliver in either order.

**Fix.** Every write with a token outlasts its client, and conditional ones are repeated like the rest. ffmpeg's empty put of a media file gets `If-None-Match: *`.

**Cost.** Through a balancer, ffmpeg cannot replace a segment with an empty one.

**Test.** “ffmpeg stores what it would write to a disk” (since removed or renamed).
