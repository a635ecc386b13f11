# A conditional read of a range got a 416 that no version justified

**How it showed.** A key alternated between 90,000 and 1,000 bytes, with no faults. A client resumed a download with `Range: bytes=5000-` and `If-Match` of the
long version. It should get 206 or 412, but 4 to 11 requests in 100 got 416, which a client may take to mean that it has the whole file.
`If-Range`, `If-None-Match` and `partNumber` did the same.

**Cause.** Such a read looked its key up twice: once for the conditions, and once for the bytes. The second lookup refused the range before anything
had noticed that it had found another version. A copy, likewise, judged its range before its conditions.

**Fix.** There is one lookup. The front end gives `Service::get_selected` a function from a version to the bytes that it wants, and then judges the
conditions and the range against the version that comes back. A read of a part needs the part's own row too, so it still looks twice, but it judges
nothing by the second lookup unless that found the same version. Conditions now take precedence over a part that does not exist.

**Cost.** None. A conditional read saves a lookup.

**Test.** `conditions_and_ranges_are_judged_against_one_version_while_a_key_is_overwritten`.
