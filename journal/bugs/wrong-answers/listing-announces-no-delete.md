# `notify --from-listing` announces no delete that was trimmed

This is open. A model, as a tester, deleted a key and trimmed the log while `notify` was down. With `--from-listing` it announced what was stored, and its receiver never heard of the delete. It warns of that.

The line was the only trace of the key. To know what has gone, `notify` would need every key that it has announced, in a state that is now a few numbers and is saved each second. Holding trims back for it would let a dead receiver fill the voters. Neither has been built.

The test is `a_delete_whose_line_has_been_trimmed_is_announced_by_a_listing`, which is expected to fail.
