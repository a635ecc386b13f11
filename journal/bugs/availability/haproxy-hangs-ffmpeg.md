# One frozen server stopped ffmpeg behind HAProxy

**How it showed.** A model that tested live video found it. With a token in the URL, a quarter of the encoders stored nothing more.

**Cause.** ffmpeg waits for a challenge, and that request went to one server, with no second attempt.

**Fix.** HAProxy gives the challenge itself, as nginx and the front do.

**Cost.** None.

**Test.** “ffmpeg stores what it would write to a disk” (since removed or renamed).
