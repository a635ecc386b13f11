# A fill wrote into the mirror's own source

**Found by** a model that tested backups and the mirror. A deleted object came back.

**Cause.** Only the state directory told the source.

**Fix.** The fill also reads the marks in the copy.

**Cost.** None. A mark that is an object is removed when a mirror stops cleanly, and then cannot tell.

**Test.** `a_fill_without_the_state_directory_knows_the_source_by_its_mark`.
