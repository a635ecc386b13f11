# A key that could not be copied kept others out of the backup

**How it showed.** With `--once`, the run ended at one key's fifth failure, so 10,000 of 26,000 good keys were never copied. A few hundred keys that got server errors took every worker. 200,000 failing keys would have stopped the reading of the log, and one refused bucket stopped all buckets.

**Cause.** Failing keys shared their workers, their queue and the end of the run with all others.

**Fix.** `--once` gives such a key up, copies the rest, and then fails. A first attempt is given up after a second, and later ones get at most half of the workers. Beyond 100,000 failing keys, and for a refused bucket, the mirror only holds its position, and reads the log again from there when they can be copied.

**Cost.** A brief outage of either store shows as more failed attempts.

**Test.** `a_single_run_copies_every_key_behind_one_that_it_gives_up`, `keys_that_get_server_errors_do_not_keep_the_workers_from_others`, `a_bucket_that_the_destination_refuses_holds_back_no_other_and_is_copied_once_it_can_be` and `any_number_of_failing_keys_takes_bounded_room_and_workers_and_holds_the_checkpoint`.
