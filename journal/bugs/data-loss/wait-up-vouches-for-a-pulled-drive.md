# `status --wait-up` and `may-stop` vouched for a drive that had just been taken out

**How it showed.** A script swapped the drive of each running server in turn, with `drive add` and `status --wait-up` in between. Each wait succeeded at once, so all three drives were gone within a second, with every object on them.
`may-stop` likewise allowed a second server of three to stop. Deleting a disk's files, and leaving its label, did the same.

**Cause.** A server looks for a drive's label and for missing files once a second, and for the label of `shares/` four times, and then tells its peers. Until then the status has it as `up`, and it passes its health check.

**Fix.** These commands, and `cluster replace`, ask for `status?links=…&disks`. The server that answers has each of the others look for its labels again and list some of its files, and counts it as a failure unless it is then `up`.
One that is silent for 2 s is judged by the pings, which by then show whether it has died. A first fix asked each server of `cluster.json` for its health, which did nothing with `--endpoints`.

**Cost.** The commands take up to a second longer, or a quarter of that without drives; 2 s beside a broken link; and 8 s beside a disk that has just hung. There is a new message.
A listing ends after about a thousand files, so that a large disk can afford it. It shows that all files have gone, but a few that go from a large disk are still missed only in the background, as rot is.

**Tests.** `waiting_for_all_to_be_up_does_not_overlook_a_disk_that_has_just_gone`, `a_wait_through_endpoints_overlooks_neither_files_nor_a_drive_that_have_just_gone`
and `no_server_may_stop_until_a_drive_that_has_just_gone_has_been_made_up_for`.
