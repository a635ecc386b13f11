# The access log counted bytes that were never sent

**How it showed.** A download of 100 MiB that was abandoned after 1 kB was logged as 100 MiB. Listings and the log's lines were logged as nothing.

**Cause.** The line was written when the answer began, with its `Content-Length`.

**Fix.** A streamed answer carries its line, and the code that writes to the socket counts into it, and into `sent_bytes_total`. Counting what the body yields would have been simpler, but one piece can have 4 MiB.

**Left as it is.** What the kernel has buffered counts as sent. An answer that is built in memory, such as a listing, counts whole.

**Test.** `a_download_is_logged_and_counted_with_the_bytes_that_were_really_sent`.
