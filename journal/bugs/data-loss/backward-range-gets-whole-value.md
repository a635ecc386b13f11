# The client library gave a whole value for a range that ends before it begins

**How it showed.** By reading, and then in a test. A program that asks for no bytes at offset 5 computes the range 5 to 4. `get_range` and `download` gave it the whole value, as if that were the range.

**Cause.** HTTP tells a server to ignore such a range, and the library sent it as it was. Only the command `get` checked.

**Fix.** The library refuses it.

**Cost.** None.

**Test.** `a_range_that_ends_before_it_begins_does_not_get_the_whole_value`.
