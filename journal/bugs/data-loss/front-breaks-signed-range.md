# A front could not resume a signed range

**How it showed.** A model that tested live video found it. The download broke when its server was killed.

**Cause.** The front changed `Range`, which the signature covered.

**Fix.** It repeats such a request as it was, and skips what it has sent.

**Cost.** Those bytes are fetched twice.

**Test.** `a_download_whose_range_is_signed_goes_on_from_another_server`.
