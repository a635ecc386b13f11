# The mirror did not check an object that it copied in parts

**How it showed.** If a part was misread, the copy got an object with other bytes and another ETag, and was called complete.

**Cause.** A whole object was sent with the source's MD5, for the destination to check. Parts were sent with none.

**Fix.** The mirror computes the MD5 of all that it reads, and writes an object, or completes its upload, only if that gives the source's ETag.

**Cost.** One MD5 of every byte, in the mirror.

**Test.** `a_part_that_was_misread_does_not_become_an_object_of_the_copy`.
