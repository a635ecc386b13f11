# A resumed fill undoes a client's delete

**Found by** a model that tested the operator's tools. A fill was killed, and a client deleted a key that it had added. The same command put the key back, and exited with 0.

**Cause.** The fill read the cluster's deletes only if that might be the copy's source. A test even demanded that a deleted key come back.

**Fix.** It always reads them, leaves those keys out, names them, and fails, as it does for a key that a client has written.

**Cost.** Each fill reads the cluster's log. To fill an emptied bucket again, take a new cluster, or trim the log.

**What remains.** The fill sees the deletes that the log has when it begins.

**Test.** `a_second_fill_adds_the_rest_but_not_what_a_client_has_deleted`.
