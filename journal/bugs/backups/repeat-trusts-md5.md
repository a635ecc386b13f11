# An append was taken for a repeat of another value with its MD5

**How it showed.** Two values that were made to have one MD5 were appended with one idempotency key. The second got the first one's position, and not 409, although it was never stored.

**Cause.** The key's row had only the ETag to tell a repeat by.

**Fix.** The gateway adds half of the value's SHA-256 to the key in the record, and the row keeps that in place of the ETag. Records and rows of earlier releases go by the MD5 as before.

**Cost.** 33 bytes in each such record, and a SHA-256 of the value unless its signature needs one anyway. Rows are the same size.

**Test.** `another_value_with_the_same_md5_is_no_repeat`, and `a_sealed_key_is_a_repeat_of_one_that_an_earlier_release_stored`.

**Tried against it.** Keys that the last release had recorded, and new ones, with an empty value, one of 300 KB and a key of 256 bytes, across an upgrade and restarts. Each repeat got its position, and each other value 409.
