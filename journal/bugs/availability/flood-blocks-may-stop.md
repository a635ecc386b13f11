# A flood of requests for the status made `may-stop` refuse

**How it showed.** A client with only the right `watch` sent 2,400 requests a second for `status?links=main&disks`, and abandoned each. `may-stop` then said that too many servers had failed, although all were up. Writes went on.

**Cause.** Each request had every server [list its files](../data-loss/wait-up-vouches-for-a-pulled-drive.md), one listing at a time. The operator's waited behind the others for over 8 s, which counts as a hung disk.

**Fix.** One listing answers all who asked before it began.

**Cost.** None.

**Test.** `one_listing_answers_all_who_asked_before_it_began_and_nobody_else`.
