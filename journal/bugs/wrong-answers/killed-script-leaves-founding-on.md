# A killed Kubernetes script left founding on

**Found by** a model that gathered the limits which the documents admitted.

**How it showed.** The ConfigMap that permits `format` stayed. Pods that lost their volumes in the cluster's first week were formatted, and founded an empty cluster.

**Cause.** Only the script's exit ended the permission.

**Fix.** The permission names the time at which the script would have given up, and `format --only-if` heeds that. Until then, [one surviving volume](../availability/reinstalled-voters-found-a-cluster.md) prevents a second founding.
Jobs that format once would need no clock, but finished pods do not keep each other's volumes on separate machines.

**Cost.** A node whose clock is 30 minutes ahead of the operator's is not formatted.

**Test.** `a_permission_to_found_that_a_killed_script_has_left_lapses`. The script itself has not been run by Kubernetes.
