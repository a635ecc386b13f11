# A resumed fill undoes a client's delete

**Found by** a model that tested the operator's tools. A fill was killed, and a client deleted a key that it had added. The same command put the key back, and exited with 0.

**Cause.** The fill read the cluster's deletes only if that might be the copy's source. A test even demanded that a deleted key come back.

**Fix.** It always reads them, leaves those keys out, names them, and fails, as it does for a key that a client has written.

A trim still hid a delete. So a fill also notes, in a file of its state directory, each key that it has seen the cluster have. If the log has been trimmed, such a key that is missing has been deleted.
Refusing every missing key after a trim would need no file, but a large fill passes the log's cap by itself, and could never be resumed.

**Cost.** Each fill reads the cluster's log, and takes 16 bytes of disk and about 40 of memory for each key. To fill an emptied bucket again, take a new cluster, or trim the log and remove that file.

**What remains.** After a trim, a fill without the earlier one's state adds the key again. So it does for the few keys that were being added at a kill. The cluster is then just as if the first fill had not got so far.

**Test.** `a_second_fill_adds_the_rest_but_not_what_a_client_has_deleted`, and `a_second_fill_leaves_out_what_was_deleted_before_a_trim_unless_its_state_is_lost`, whose last check is expected to fail.
