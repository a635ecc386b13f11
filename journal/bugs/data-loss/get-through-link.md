# A failed `get` truncated the target of a link

**How it showed.** `shardwright get KEY link` emptied the file behind the link before the download had succeeded.

**Cause.** Only a regular file was replaced by a rename at the end. A link was written through, as a device is.

**Fix.** Links are followed first, and the file at their end is replaced like any other. A link to an open descriptor, such as `/dev/stdout`, is still written through.

**Cost.** The target's directory must be writable.

**Test.** `a_get_through_a_link_replaces_its_target_only_if_it_succeeds`.

**Tried against it.** A failed `get` left a chain of links, a hard link and a dangling link as they were.
