# Filling a gap could break the playlist

**Found by** a model that tested live video, by reading `357986d5`. The model that fixed it found the other cases.

**How it showed.** Only in unit tests. If the first segment was a gap, [filling it](marked-gap-stays.md) dropped the playlist's header.
A key or an init segment stayed in force for segments that had none, and a clear init segment could be listed under a key.
A segment also brought its own playlist's discontinuity, date and parts, and could need a version or a variable that the stored playlist lacked.

**Cause.** All the lines before a gap's URI were replaced by nearly all those before the other segment's.

**Fix.** Only the URI, the duration, the key, the init segment and the bit rate are replaced. Nothing is filled if the versions, the variables or that segment's discontinuities differ,
if a tag would stay in force wrongly, or if an init segment would be named beside a key where the source changes.

**Cost.** In those cases the gap stays. A filled segment loses its other tags, such as cues.

**Tests.** “the header stays if the first segment is a gap” (since removed or renamed), and the four after it in `crates/s3/src/media/gaps.rs`.
