# `notify` printed its receiver's password

**Found by** a model, as a tester.

**How it showed.** After a slip in a URL or in a queue's name, the error repeated the whole argument.

**Cause.** clap quotes a value that it cannot parse.

**Fix.** The command takes strings and parses them itself. The error names the argument by its number. Any other error of clap's cuts off a URL that has a user or a password.

**Cost.** Such a slip exits with 1, and no longer with 2.

**Test.** `a_slip_in_a_receivers_url_is_named_without_its_password`.
