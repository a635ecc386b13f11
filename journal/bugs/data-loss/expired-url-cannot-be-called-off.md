# An upload that has outlasted its URL cannot be called off, and undoes a later put

**Found by** a model, as a tester that recorded clients' requests through fronts.

**How it showed.** A presigned URL runs out during its upload, and the server is cut off for a second at the upload's end. The client puts the key again through the same front, and gets 200. The first value then replaces that. It showed in 2 runs of 2.

**Cause.** A call-off repeats the write's head, so its signature had expired too. The servers refused it, and the front freed the key with a copy still in doubt.

**Fix.** For a day, a server judges a call-off's signature as of five minutes before the date in its id. A first fix took the date itself, and a tester showed that it failed with a front whose clock was 10 s ahead. The front cannot hold the key in its place, since a frozen server may carry a write out at any time.

**Cost.** For a day, whoever holds an expired URL can have the log refuse ids of that object that it could have used before. It can read and change nothing. The servers must have been upgraded. A write whose token or temporary key has ended still cannot be called off.

**Test.** `an_upload_that_has_outlasted_its_url_is_called_off_and_the_url_allows_nothing_else`.
