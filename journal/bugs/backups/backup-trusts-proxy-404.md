# A proxy's 404 passed for a lost object

**Found by** a model that tested other stores. `backup verify` reported the loss of a sound object.

**Cause.** Any 404 counted as absence.

**Fix.** A GET of an object is repeated if its 404 has no S3 error code.

**Cost.** None.

**Test.** `a_backup_is_verified_through_throttling_and_the_404_of_a_proxy`.
