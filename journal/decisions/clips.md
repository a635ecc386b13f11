# Recording playlists, and cutting clips from the record

## The problem

For start-over, an encoder had to upload its whole window again for each segment: 3.9 MB for a day. For a clip, users had to write playlists themselves, and nothing told them that a segment had expired or been overwritten.

## The options

### What a record is

| option | |
|---|---|
| The log's own lines. | The values of old playlists are gone once they are overwritten, and the log is trimmed. |
| An object for each segment. | An hour's clip would read 1,800 of them for each rendition. |
| A playlist for each hour. | It is written again for each segment, and grows to 350 kB. |
| **Pages of 128 segments, each named by its number and its first date.** | Chosen. A listing finds any time, an hour has 15 pages, and an average write has 12 kB. |

A page is itself a playlist, with one more tag for each segment. So the parser and the writer of `join` serve for it, and it holds tags that neither knows. Both moved to a crate of their own.
Pages are numbered, and not only dated, since an encoder's clock may go back. A hole in the numbers also shows that pages have gone with their segments.

### Knowing that a key still holds the same segment

A restart from 0 overwrites names, and a clip of those would play other frames under the old dates. Comparing positions would cost `record` no request, but a restore and a mirror change them. So it stores ETags. A file of byte ranges grows, so a range is known by the MD5 of its last 4 KiB.

A listing would give `clip` 1,000 ETags at once. But `seg1000` and `seg1001` may have a week's other segments between them, so it sends one HEAD for each file, 64 at a time for each rendition.

A playlist can overtake its last segment, whose key may still hold the last run's. So that one is left out while it [may be of another run](fold.md), for up to 10 s. After that it counts as missing.

### A hole or a restart

An encoder that numbers from the clock skips numbers when it restarts, and so does a stream that went on while `record` was down. The first is a discontinuity, and the second must fail a clip. The playlists cannot tell them apart, but the log can: `record` knows whether it has read every version. If it has not, it marks the segment, [whatever its number](../bugs/live-video/clip-guesses.md).

### Undated streams

The time of a segment's upload could stand in. But it has whole seconds and differs between renditions, so cuts would fall apart, and a restore changes it. Such a stream is refused by name.

### A clip that fails halfway

Its copies stay. Deleting them could take them from the same command on another machine, which has just published them. They are named for their bytes, so a repeat uses them.

## Tests

`tests/cluster/record` has `every_clip_is_whole_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore`. `tests/interop/record.rs` has ffmpeg encode a ladder, and compares each decoded frame of its clips.
