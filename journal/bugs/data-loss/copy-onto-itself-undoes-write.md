# A copy onto itself undid a write that had been acknowledged meanwhile

**How it showed.** By reading, and then on real servers with no fault. Clients change an object's headers or checksum by copying it onto itself. We sent a second write through another
server, up to 4 ms after such a copy, 60 times for each row. Both were acknowledged, and the second was undone:

| the copy | the other write | undone |
|---|---|---|
| replaces the headers, with `If-Match: *` | a put of other bytes | 40 times |
| replaces the headers, with `If-None-Match` and some tag | a delete | 58 times |
| adds a checksum | a put of the same bytes with other headers | 41 times |

**Cause.** Such a copy was made conditional on its source's ETag, but only if the client had given no condition of its own, which may be much weaker. And an ETag does not name a write:
it stays the same when the headers change, and two values can be made to share one.

**Fix.** A copy onto itself is always conditional on the position of the write that it has read. The client's condition is judged against that write. If the key has changed, the answer is a 503, and
clients copy again. No write is undone in any of the three cases now.

**Cost.** Records have a new condition, `Unchanged`, which earlier releases cannot read. A write has only one condition, so a copy onto itself with a lease gets 501.

**Test.** `a_copy_onto_itself_undoes_no_write_that_is_ordered_just_before_it`, `a_copy_onto_itself_keeps_to_its_own_condition` and `a_value_that_was_written_again_has_changed_even_if_its_tag_has_not`.

**Tried against it.** 996 such copies, of values up to 2 MiB and of one made in parts, all succeeded while their packs were being merged. Six clients copied one key while each server was paused in turn:
the 649 that got 200 had one line each in the log, and those that got 503 had none. No other request reads an object and writes it back: tagging gets 501, and an object's ACL is not stored.
