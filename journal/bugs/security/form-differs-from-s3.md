# `${filename}` stayed in a form's redirect, and two escapes were refused in its policy

**Found by** a model, as a tester.

**How it showed.** The browser was sent to `…?name=${filename}`. By reading, a policy with `\$` or `\v`, which S3 allows, got 400.

**Cause.** The name was filled in only in the key and the headers, and the policy was read as strict JSON.

**Fix.** The name is filled in there too, escaped. That happens after the policy has judged the URL, so a condition that names the variable still holds. The two escapes are read.

**Cost.** None.

**Tests.** `a_redirect_has_the_files_name` and `a_policy_may_have_all_the_escapes_that_s3_allows`.
