# A gap erases the beginning of an event that does not say it is one

**Found by** a generated test, in which both encoders restart within one outage.

**How it showed.** The playlist after the gap replaces the stored one. The earlier segments stay, but nothing lists them.

**Cause.** An HLS playlist with no type is taken for a live window, and a DASH timeline with `$Number$` cannot skip numbers.

**Fix.** Every playlist is joined across a gap, and loses its beginning only when its encoder's window is seen to slide. A timeline with `$Number$` gets one entry for each missing number, so that later segments keep their names.
A window that is known to slide is still replaced after a gap of over twice its length.

At 100,000 seeds the generated test found a sibling: two crashes, each after one segment, looked like a sliding window of one. An input that has ever listed more has no such window.

**Cost.** A DASH player gets 404 for the numbers that no encoder has put. `S@n` would skip them, but a player that does not know it would fetch the wrong segments.
If an encoder that seemed to have gone delivers the missing segments later, HLS lists them [only once that encoder is ahead](../wrong-answers/marked-gap-stays.md).

**Test.** “a playlist with no type keeps its beginning across a gap” (since removed or renamed), “segments keep their names across a gap” (since removed or renamed), `two_quick_restarts_are_no_sliding_window` and “a playlist stays whole while its encoders restart in turns” (since removed or renamed).
