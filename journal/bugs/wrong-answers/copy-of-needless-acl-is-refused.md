# The copy of an ACL that changed nothing got 409

**Found by** a model that wrote the missing test of [an earlier fix](copies-get-other-answers.md).

**How it showed.** A bucket that an earlier release had opened was given `public-read` again, with a write id, and was then made `private`. A late copy of the first request rightly left it private, but got 409 `CalledOff` where the first had got 200.

**Cause.** The first request has nothing to change, so it uses up its id with a refusal, and answers 200. The copy did have something to change, took the other path, and passed the remembered refusal on.

**Fix.** Both paths take that refusal for success. It is now `ConditionFailed`, which an ACL cannot get otherwise. Keeping `CalledOff` would have answered 200 to a write that its client had really called off.

**Cost.** None: the same rounds of the log.

**Test.** `a_late_copy_of_an_acl_that_changed_nothing_does_not_open_the_bucket_again`.
