# A planted fork was caught only by chance

**How it showed.** `trusting_an_old_disk_is_caught` failed at `dfce10af`. With the flaw, all 40 runs still forked, but each ended as `no progress`, since the servers noticed the fork and stopped. None showed `two orders`.

**Cause.** No client wrote in the two seconds before the sound holders started. So the checker saw two orders only if something else happened to show them first. We did not trace which change ended that.

**Fix.** The test now plays `an_old_disk_takes_no_write_before_the_holders_start`, in which a client writes in those seconds. It wants the same complaint, and 12 of 40 runs make it. Without the flaw, that scenario passes. The three older scenarios are unchanged.
