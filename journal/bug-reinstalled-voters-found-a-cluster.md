# Voters that are installed afresh found an empty cluster

**Found by** a model that tried out the limits which the documents admitted. F+1 machines lose their data and their stubs within a week of `cluster init`, and are formatted again while the others are off. They answer 404, and take writes.

**Cause.** All the evidence was on the machines that were lost. They are exactly as they were before the first start.

**Fix.** None yet. Founding would need a step from the operator's directory, which notes that it has been used. That changes every documented way to deploy.

**Test.** `voters_that_are_installed_afresh_found_no_second_cluster`.
