# A cache's slice is told from an HLS part only by its shape

**Open.** Under a streamed prefix, [a closed range of a growing segment](slicing-cache-cuts-viewers.md) waits for the commit if its length is a multiple of 64 KiB, 50 KiB or 100,000 bytes, and its start is a multiple of its length. That errs in both ways. No wrong byte is served.

| case | effect | how likely |
|---|---|---|
| A byte-range part has that shape. | It comes when its segment has committed, so every low-latency viewer of that rendition may stall for up to a segment's length. | Each first part starts at 0. If sizes are even, that is one segment in 22,000: with segments of 2 s, about twice a day for each fMP4 rendition. This is computed. A packager that pads parts to such a size meets it always. |
| A cache's slices have another size, such as `16k`. | nginx cuts its viewer off, as it did for all slices. | Rare: nginx's manual has `1m`. |

Parts that are objects of their own, open ranges and low-latency DASH are not affected.

**Why the request cannot decide it.** Both clients send `Range: bytes=0-B` and nothing else. One needs a length that nobody knows yet, and the other needs the bytes before then.

| option | why not |
|---|---|
| Answer at once if byte B has arrived, as a listed part's has. | So has the first slice's, for any viewer who comes late. |
| State a length that is too large. | nginx passes it on as `Content-Length`. |
| Answer at once only what a playlist lists as a part. | It is a fact, but a server would have to know which playlist names a segment, and read it for each range. |
| A prefix says whether its parts are byte ranges, and all other closed ranges wait. | This has no guess, and is the fix to build. It is a new field of a bucket's settings, and players of such parts need it set at the upgrade. |

**Test.** `a_part_that_is_shaped_like_a_slice_is_not_late_and_a_small_slice_has_the_length` is an expected failure.
