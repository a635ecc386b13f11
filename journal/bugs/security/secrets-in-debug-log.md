# Secrets in a request's path reached the log at the level debug

**How it showed.** A client put its token in the path, or escaped a whole presigned URL. The line for the refused request had the secret in full.

**Cause.** The access log and the warning about uploads cut a client's text where a secret begins. That line did not.

**Fix.** All three use one function, which also knows the marks when they are escaped twice. The line's method and reason are cut too, and so is the message in the answer. Of a refused request about keys,
only the error's code is logged, since somebody may give a secret key where its id belongs. The line's fields are quoted, so that no key can forge another line.

**Cost.** None.

**Test.** `secrets_are_in_no_log_or_answer_and_their_files_are_private`.

**Tried against it.** Tokens, escaped URLs and control characters in the path, in 15 parameters and in 13 headers, and a key swapped with its id, at `debug`. No line was forged. A secret was logged only
from a URL that had been both escaped and put in lower case, so case is now ignored (`a_secret_is_cut_off_in_either_case`).
The errors that `s3s` writes itself, as for a `max-keys` that is no number, repeated a secret to its sender. They are now cut too (`no_error_repeats_a_token`).
