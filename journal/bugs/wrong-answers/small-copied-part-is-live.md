# A copied part of under 1 MiB was a live write

**Found by** a model that checked its record of clients' requests against the promises.

**Cause.** UploadPartCopy was classed as a copy, by its size, although all parts are to be bulk.

**Fix.** It is bulk, unless its credential has a class.

**Test.** `a_copied_part_is_bulk_however_small`.
