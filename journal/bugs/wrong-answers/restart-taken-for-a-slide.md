# A restart was taken for a sliding window

**Found by** a model that tested clients and connectors.

**How it showed.** One encoder came back within the segment in which it had stopped, or crashed twice. When the other stopped, the event lost all that came before the restart.

**Cause.** A later start counted as a slide if it overlapped the old window or followed a window of one. That verdict was never revised.

**Fix.** An input slides only if it dropped a segment when it last added one. A window that shrinks to one segment, follows an end, or has a playlist type does not slide.

**Cost.** A window that grows drops no segment until its next slide.

**Test.** “a playlist stays whole while its encoders restart in turns” (since removed or renamed) and “an event keeps its beginning when restarts look like a sliding window” (since removed or renamed).
