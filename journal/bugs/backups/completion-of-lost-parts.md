# A completion confirmed a lost part, and freed a sound value

**Found by** a model that followed the runbooks. A set lost most of its disks during an upload. The completion got 200, and the key then got 503.

**Cause.** Only the parts' rows were checked.

**Fix.** The gateway first asks the sets whether they can rebuild the parts. If not, it answers 503 and names the part.

**Cost.** A completion takes one more lookup, and one more round to the holders.

**Test.** `an_upload_with_a_lost_part_is_not_completed_until_that_is_sent_again`.
