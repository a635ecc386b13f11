# A cache that fetches in slices cut off live viewers

**How it showed.** Under a streamed prefix, nginx with `slice 1m` closed a viewer's connection for a growing segment of 3 MB. It logged "no complete length in slice response".

**Cause.** A closed range of an upload was answered with `Content-Range: bytes A-B/*`. HTTP allows that, but a slicing cache learns from the first slice how many to fetch.

**Options.** Nothing in a request says whether its sender needs the length.

| option | what it costs |
|---|---|
| Every closed range waits for the commit. | HLS parts that are byte ranges wait for their whole segment, which ends that form of low latency. |
| Answer 200 with the whole upload. | nginx passes that on, but a player takes it for its part. |
| Give the length if the put has declared one. | Live encoders never do. |
| A range waits if its length is a multiple of 1 KiB, and its start a multiple of its length. | Every segment's first part starts at 0, so about one in 1,000 would be late. |
| The same, with multiples of 64 KiB, 50 KiB or 100,000 bytes. | About one first part in 22,000 is late, if sizes are even; this is computed, not measured. Slices of other sizes, such as `16k`, still fail. |

**Fix.** The last. It covers every size in `m`, the powers of two from `64k`, and `100k`, `250k` and `750k`. Both answers are right for any range, so a part that is taken for a slice is only late.
A part of a transport stream is a multiple of 188 bytes, and cannot be taken for one below 2.4 MB.

What the shape gets wrong is [still open](slice-is-told-by-its-shape.md).

**Tests.** `a_caches_slice_waits_for_the_length_and_a_part_does_not` and `a_cache_that_fetches_in_slices_serves_a_growing_segment_whole`.
