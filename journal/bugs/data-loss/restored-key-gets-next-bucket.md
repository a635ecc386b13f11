# A restored key got the next bucket of a name that it had given up

**How it showed.** A customer's key deleted its own bucket, and the cluster was backed up and restored. Somebody else then created that name, and the old key could read their objects. In the original cluster it got 403.

**Cause.** The key that deletes a bucket [keeps the name](bucket-name-crosses-customers.md), and a note in the keyring makes it lose that if another key is first. A backup has the keys, but not those notes.

**Fix.** A backup leaves such a name out of the key. The price is that the restored key cannot make its bucket again. Copying the notes would spare that, but their positions mean nothing in another cluster's log.

**Test.** `a_restored_key_has_the_bucket_that_it_made_again_but_not_the_next_of_one_that_it_deleted`.
