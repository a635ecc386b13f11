# `--endpoints` signed with the admin key

**Who found it.** A model that tested a user's daily work.

**How it showed.** With `SHARDWRIGHT_CLUSTER` set, a job that was given a `put` key and `--endpoints` deleted an object.

**Cause.** The key of `cluster.json` went before the variables.

**Fix.** If either variable is set, both are needed and used.

**Cost.** A job that has another store's key in those variables must unset them.

**Test.** `with_endpoints_a_given_key_goes_before_that_of_the_clusters_file`.
