# `log trim` said more than it did

**How it showed.** By reading, and then in a test. Given a position beyond the log's end, it said that it had trimmed the log before that position. It had trimmed only to the end, and later lines below that position stay.

**Cause.** The client library lowers the position, and the command printed the one that it was given.

**Fix.** The command lowers it first, and prints that.

**Cost.** One more read.

**Test.** `the_log_is_appended_to_read_tailed_and_trimmed`.
