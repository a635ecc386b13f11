# Founding a cluster only once

**What holds now.** `format` refuses a voter that has been formatted before, and, without `--late`, any voter a week after `cluster init`. Formatted voters wait to hear from all the others.

## The problem

Voters whose disks were not mounted were formatted again, as a provisioning script would do. They were then a new cluster with the old one's keys, which answered 404 and took writes. [We had held](../bugs/suspects.md) that nothing could prevent it,
since they are in the very state of a cluster that is being founded. That is true only of their data directories.

## The options

| | why not |
|---|---|
| A ticket file from `cluster init`, which `format` deletes | It is a fifth file to deploy, a deployment brings it back, and the container mounts its configuration read-only. |
| A key in the configuration, which `format` removes | The last two. Nor would a configuration from a template have it. |
| Ask the peers | Voters that run are already heeded in the election. The harm needs all of them to be down or formatted. |
| A second command that opens a new cluster | Safe, but every script that founds a cluster would break, and the script that formats by mistake would run that too. |
| **A stub that `format` leaves, and a last day** | Chosen. |

A stub is evidence that is added, so deploying the files again does not undo it. There are two: the package can write beside the configuration, and the container beside the data directory. A starting voter leaves them too, for clusters that an earlier release founded.

The last day covers a machine that has lost both. It comes from the date of the cluster's CA, so it needs no new key or file, and holds for existing clusters. At first nothing could overrule it, since a cluster that has never run loses nothing by a new
`cluster init`. But that changes keys that may have been handed out, and does not help if the clock of `cluster init` is a week behind. Hence `--late`, which overrules no stub. To drop the date would have
reopened the bug for machines that are installed afresh. A wrong clock can now only ask for the option, or leave the stubs as the only guard.

## What is left

Voters can still be formatted again if each has lost its stubs, within a week of `cluster init` or of a rotation of the CA. They [found nothing](../bugs/availability/reinstalled-voters-found-a-cluster.md) unless every other voter has lost its disk too.
They halt when they meet another set, as before.

## Tests

`voters_whose_disks_are_not_mounted_cannot_be_formatted_into_an_empty_cluster`, `either_stub_shows_that_the_ticket_is_used_and_a_start_makes_them_again` and `a_machine_that_is_installed_afresh_cannot_be_formatted_after_a_week`.

The steps of this mechanism are in [the design](../../docs/design/elections.md#founding-a-cluster-in-detail).
