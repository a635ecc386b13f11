# Listings repeated versions, and markers were misreported

A model that tested the S3 interface found it.

**How it showed.** A client that pruned old versions page by page saw a key again, and deleted it. A marker matched an ETag of zeros, and a deleted playlist's 404 denied its marker.

**Cause.** The page's marker `null` lost its place once that version was removed. A marker's row has an ETag of zeros, and playlists have a read path of their own.

**Fix.** The page's marker is a position. Markers match no ETag from level 12 on, and all reads fail through one function.

**Cost.** None.

**Test.** `a_listing_of_versions_goes_on_after_a_null_version_that_has_been_removed`, `a_marker_shows_in_every_read_and_matches_no_etag`.
