# `rotate-ca check` passed keys with which no server could start

**How it showed.** An interrupted `renew` left new keys beside old certificates. Running servers kept their earlier files and the check passed, but each failed at its next start.
Running `renew` again was refused. An interrupted `trust` let the other steps report a rotation that kept the old CA.

**The cause.** The check compared only certificates. `renew` waited for the servers to load what it had left half written. `trust` wrote the new CA's certificate before its key.

**The fix.** The check tries each pair in the directory as a server would, and each server says whether it can use the files on its own disk. `renew` leaves `tls/renewing` until it is done, and does not
wait while that is there. `trust` writes the key first, and the later steps refuse unless the CA in use is the newest.

**The cost.** A metric.

**The tests.** `the_check_fails_on_a_key_with_which_a_server_could_not_start` and `an_interrupted_step_is_run_again_and_never_passes_for_done`.
