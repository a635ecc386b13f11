# Uploads whose keys have a zero byte were left out of listings

**How it showed.** With uploads to `a`, `a\0` and `a\0b`, the listing was out of order, `key-marker=a` skipped the last two, and a zero byte as the delimiter hid the first.

**Cause.** An upload's row is its key, a zero byte and its id, so it sorts among the rows of longer keys. The listing took the order of rows for the order of keys.

**Fix.** The listing reads all rows whose keys are the same up to the first zero byte, and keeps the least of them, a page's worth. No format changed, so uploads that are already pending are listed rightly too.

**Cost.** A page that begins or ends among very many uploads to one key reads past those that it does not show.

**Test.** `uploads_whose_keys_have_zero_bytes_are_listed_in_order_in_pages_of_any_size`.
