# An interrupted `put` kept its quota, and an interrupted `get` its file

**Who found it.** A model that tested a user's daily work.

**How it showed.** After Ctrl-C, the same large `put` got `QuotaExceeded` in a bucket that listed as empty. `get` left a hidden partial file.

**Cause.** Both cleaned up only after an error.

**Fix.** They catch SIGINT, SIGTERM and SIGHUP, unless those are ignored. They clean up, and then die of the signal, so that a shell's loop ends too. A second signal ends them at once.

**Cost.** None. After SIGKILL the parts still stay, as with any S3 client, until a lifecycle rule or a request aborts the upload.

**Test.** `an_interrupted_put_leaves_no_upload`, `an_interrupted_get_leaves_no_file`.
