# The runbooks sent private keys to the wrong machines

**How it showed.** With labels in the hosts file, the printed `deploy` function gave one server in nine its own key. After `cluster replace` it sent the successor's key to the machine
that was to be shut out. The loops for a rolling restart and for a recovery passed ports and stale hosts to ssh.

**The cause.** They took server i from word i+1 of the hosts file, which has labels, may be reordered by `cluster init`, and is never updated. No test ran them.

**The fix.** `cluster hosts` prints the ids and hosts of `cluster.json`, and every loop uses it. `deploy` fails if any host did not get its files, and can leave out a machine that was broken into.

**The cost.** One more command.

**The tests.** `the_runbooks_send_each_key_to_its_own_machine_and_to_no_other` and `the_runbooks_restart_and_inspect_the_machines_that_the_cluster_has_now` take the commands from the document.
