# A gap erases the beginning of an event that does not say it is one

**Found by** a generated test, in which both encoders restart within one outage.

**How it showed.** The playlist after the gap replaces the stored one. The earlier segments stay, but nothing lists them.

**Cause.** An HLS playlist with no type is taken for a live window, and a DASH timeline with `$Number$` cannot skip numbers.

**Fix.** None yet. [Other events are joined across a gap.](bug-backlog-taken-for-silence.md)

**Test.** `a_playlist_with_no_type_keeps_its_beginning_across_a_gap`, which is expected to fail.
