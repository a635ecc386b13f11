# A fill from a SeaweedFS bucket with versions left out folders

**Found by** a model that tested the operator's tools. A fill exited with 0, and lacked 43 of 1,193 objects.

**Cause.** With versioning, SeaweedFS 4.18 goes on from the wrong place after some pages. Its listings by delimiter and of versions dropped keys between pages too, and listing the skipped folders again did not find them all. A single page was whole.

**Fix.** Such a store shows itself by a token that ends in `.versions`. The fill and the mirror's search for extra keys then ask for 60,000 keys in one page. Asking for 65,535 gave none at all.
If there are more, the fill copies what it is shown, says that there may be others, and fails.

**Cost.** A fill from a larger bucket of that kind never exits with 0, and a mirror's listing may leave extra keys there.

**Test.** `a_fill_gets_every_folder_of_a_bucket_with_versions_in_seaweedfs`.
