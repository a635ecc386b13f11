# Retiring every drive filled the flash

**How it showed.** All of a server's drives were retired, with more on them than its flash could hold. They stayed `retiring` with no reason given, and the flash filled into its reserve. The server refused new values, and a voter had no room for keys.

**Cause.** Shares were moved one at a time to wherever they fitted, without asking whether the move could ever end.

**Fix.** If no drive takes shares, the move waits until the flash has room for all of them beside its reserve. `status` says to add a drive.
That was at first asked once for a whole page of shares. A page that had begun while another drive was still up then went to flash, so it is now asked for each share.

**Cost.** None of such a drive's shares is moved meanwhile. They are served from where they are.

**Test.** `drives_that_the_flash_cannot_hold_are_not_retired_onto_it`.

**Tried against it.** The only other drive was too small, or had failed. The flash stayed empty, and writes went on.
