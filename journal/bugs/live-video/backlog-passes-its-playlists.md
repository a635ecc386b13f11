# After a restart in an outage, `join` and `clip` published the next run's video

A model, as a tester, restarted ffmpeg with its default names while the cluster was down for 12 to 40 s. In 12 of 12 channels the first run's entries got the second run's segments or init segment, with status 0. The second run's own first 20 s were then left out.

**Cause.** A front's backlog stores its files far ahead of its playlists. The fold took a name's latest put before its first listing, which was by then the next run's. Its seeded encoders had never let a file pass more than one version.

**Fix.** The fold [assumes less of the order](../../decisions/fold.md#backlogs), and refuses a put that the next run has made. The run's end is put at its own last files, so the next run keeps its first. `join` goes on with the init segment that it has already copied. A manifest's segments are refused likewise, once an init segment has passed its versions.

**Cost.** What the next run has overwritten is lost, and `join` says so. If a run's first segment is stored twice, it waits until three are listed.

**Still open.** These logs look just like harmless ones. All take names that are used again, and a front that lets a file pass a playlist which names it: one of `f2a1a64e`, or any for a manifest.

- A follower begins in the middle of such a backlog, as a clip with no `record` does, or first sees the run there. That is the expected failure, `nor_does_it_if_nobody_has_watched_the_backlog`.
- The next run's init segment passes only the last segment, and no version. That looks like a change within the run.
- Names go round, and the backlog is longer than a lap. A tester's fuzzer then got 12 wrong segments in 803. Counting each name's puts since its earlier laps still left 550 of 1,500 seeded histories with a wrong one, and was dropped.
- A run begins and is overwritten within one backlog, in DASH, or while the follower misses versions.

**Tests.** `follower/src/fold/tests/backlogs.rs`, and `backlogs.rs` in `tests/cluster/join` and `tests/cluster/record`.
