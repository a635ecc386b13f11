# A finished DASH event had a restarted encoder's length

**Found by** a model that tested clients and connectors.

**How it showed.** An event of 30 s ended with `mediaPresentationDuration="PT10.0S"`.

**Cause.** The timelines were joined, but the length was that of the last encoder's own part.

**Fix.** The end of an input that started late or restarted is always merged, and gets the length of its timelines if it states less.

**Cost.** That manifest is written twice.

**Test.** “a playlist stays whole while its encoders restart in turns” (since removed or renamed).
