# An empty prefix opened a whole bucket

**Who found it.** A model that tested a user's daily work.

**How it showed.** `bucket open B --prefix "$unset"` let anyone read every object.

**Cause.** Every key starts with the empty prefix.

**Fix.** It is refused. `token create --prefix ''` stays, since it is the only way to name a whole bucket there. So does `rm -r B/`, which other S3 tools read in the same way.

**Cost.** A script that meant it must leave the option out.

**Test.** `an_unset_variable_does_not_make_a_command_do_more`.
