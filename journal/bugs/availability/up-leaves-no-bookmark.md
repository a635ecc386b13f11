# A new `cluster up` that is stopped at once waits as after a boot

**How it showed.** `up_resumes_with_the_same_data_even_if_one_directory_is_gone` failed once on a starved machine: after Ctrl-C and the loss of one directory of three, no server came up in 120 s. The servers' logs were in a subdirectory, where the harness did not look.

**Cause.** `format` gives a voter [its bookmark](../../decisions/bookmarks.md) only beside the note that `cluster init` leaves, and `cluster up` leaves none. So its voters earned theirs by catching up with their first leader, which they check ten times a second.
They serve before that. Ctrl-C kills them at once, and one that had no bookmark yet then needed answers from three voters, of which one had no disk. `cluster up` said only that it was still waiting.

**Wrong guesses.** We first suspected the stamp of the level, which changes the directory's description, and then a log that was two commits ahead of its bookmark. A copy of `/dev/shm` from the moment of the stop showed that one bookmark had never been written.

**Fix.** `cluster up` sets the bookmarks when it formats. While it waits, it prints why a server cannot serve, which names `cluster go-on` after a real boot. A failing test prints the logs of `cluster up`'s servers.

We ran the test's steps on twelve clusters at once on one core, with one sync in 8 stalled for up to 0.15 s, and one in 40 for up to 2.5 s. Of 130 runs of the last release, 19 did not come up within 70 s.

**Tests.** `a_bare_majority_of_a_new_cluster_serves_however_soon_up_was_stopped` and `up_names_the_command_that_its_voters_wait_for_after_a_boot`.
