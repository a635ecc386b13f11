# AssumeRole with a restore's header panicked

**Found by** a model, as a tester.

**How it showed.** An admin who added `x-shardwright-restore` lost the connection. The server lived on.

**Cause.** That header changes the caller after it has been authorised, and STS took anything but an access key for impossible.

**Fix.** It answers 400.

**Cost.** None.

**Test.** `an_expired_one_is_called_so_and_a_restore_gets_none`.
