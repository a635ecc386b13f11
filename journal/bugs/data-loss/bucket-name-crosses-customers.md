# A reused bucket name crossed customers

**How it showed.** A bucket was deleted, and another customer got one of its name. The old keys and tokens read and wrote the new bucket. The new key's log had the old objects' names.

**Cause.** A right was tied to a name.

**Fix.** Deleting a bucket revokes its tokens, and takes its name out of each key. A bucket's identity is the position of its creation, and a limited key sees no earlier line of that name.
A key still sees the lines of the bucket that it has lost, so that its follower learns of the last deletes.

That alone would leave a gap, since servers authorise by a keyring that may be 4 s old, and a body may arrive at any later time. So a limited caller's write names that caller, whom the state machine checks.
Its read is checked again, by a keyring as new as the version that it found.

| option | why not |
|---|---|
| Put the bucket's identity in each credential. | A token's text cannot change, and a credential may be older than its bucket. |
| For each deleted name, keep the last serial number of a token. | Every server would keep every such name for good, and dead tokens would stay listed. |
| End the right of the key that deletes the bucket too. | A customer could not empty and remake its own bucket. It keeps the right to make it, until another key does. |

**Cost.** A limited caller's write is about 5 bytes longer in its record with a token, and 30 with a key. Its listings and its pages of the log take one more round of confirmation. So does a read of an object
that is newer than all that its server has heard of. Deleting a bucket reads every token's row.
A name that was reused before format 11 is half covered. The upgrade finds its creation in the last two million lines, and so hides the earlier ones. But nothing stored says which bucket an old credential was meant for.

**Test.** `security::reused_names`, and `deleting_a_bucket_revokes_its_tokens_and_no_others`.
