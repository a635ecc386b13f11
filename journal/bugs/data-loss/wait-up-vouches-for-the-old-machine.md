# `status --wait-up` vouched for the machine that was being replaced

**How it showed.** The runbook for larger machines replaces them one at a time, with `status --wait-up` in between. The old machine was still `up`, so the
command returned at once, the next was replaced too, and two successors with empty disks shut out two servers of three.

**The cause.** The command looked at states, and never at which machine had them. `cluster replace` never asked whether the set could spare the machine.

**The fix.** Each server reports the version of its certificate, and `cluster.json` has the version that it names. The commands count any other machine as a failure
(`cli/src/client/machines.rs`). For a `cluster.json` of an earlier release the versions are read from the certificates beside it. `--wait-up` ends by asking every server
for its health, since pings are up to two seconds old. `cluster replace` refuses a machine that still runs unless its set can spare it, or `--force` is given.

**The cost.** `--wait-up` must reach every server's endpoint, unless it is given `--endpoints`. `cluster replace` waits a few seconds for machines that do not answer.

**The test.** `a_machine_counts_as_a_failure_from_the_moment_that_it_is_given_a_successor`.
