# Writes were acknowledged beneath the mount points just after the disks were unmounted

**How it showed.** Under load, `shares/` was unmounted with `umount -l` on all three servers of a set, and mounted again 4 s later. The 48 values that had been acknowledged in the first quarter of a second were `gone`.
Mounting an empty disk over it for a while did the same.

**Cause.** The writer found that its segment [had lost its name](writes-into-nameless-file.md), and began a new one in the directory that was now there. The [label](late-mount-hides-writes.md) was looked at only four times a second,
and the set closed only once the pings had spread the news.

**Fix.** The label is looked at after each sync of shares, before they are acknowledged. A server that finds it gone refuses those, and all others for 2 s. By then each of its peers has said whether it has its own, or counts as down.

**Cost.** One `stat` for each group of shares. A server whose label vanishes while it runs takes no shares for 2 s.

**Test.** `no_value_is_lost_when_shares_are_unmounted_in_the_middle_of_writes`.
