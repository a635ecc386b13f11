# `status --wait-up` vouched for a drive that had just been taken out

**How it showed.** A script swapped the drive of each running server in turn, with `drive add` and `status --wait-up` in between. Each wait succeeded at once, so all three drives were gone within a second, with every object on them.

**Cause.** A server looks for a drive's label once a second, and for that of `shares/` four times, and then tells its peers. Until then the status has it as `up`, and it passes its health check.

**Fix.** The command asks each server for `health?disks`. That is answered only once the server has looked for each label again, and fails if it is then `recovering`. The request causes no I/O, since it needs no key.

**Cost.** `--wait-up` takes up to a second longer, or a quarter of that without drives. With `--endpoints` it still goes by the status alone, as `may-stop` does.

**Test.** `waiting_for_all_to_be_up_does_not_overlook_a_disk_that_has_just_gone`.
