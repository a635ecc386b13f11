# The library stored a pipe or a device as an empty value

**How it showed.** By reading, and then in a test. `put_file` succeeded with an empty value when it was given a pipe, a device or a file of `/proc`. `Payload::file` did the same for some of them.

**Cause.** Both trusted a size of zero. Only the command `put` had been taught not to.

**Fix.** A file whose size is zero must also read as empty. Otherwise the call fails, and sends nothing.

**Cost.** None.

**Test.** `a_file_whose_size_says_nothing_is_not_sent_as_empty`.
