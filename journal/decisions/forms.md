# Uploads from forms, and directories

**What holds now.** A form's fields are read before anything else, and turned into the head of a PUT. That goes through the same authorisation and the same
write as any other, with a decoder that stops at the form's delimiter. [The guide](../../docs/forms.md) has the rules.

| option | why not, or why |
|---|---|
| The `s3s` library's PostObject | It checks signatures itself, and would have been a second path to the log, with its own rights, limits and write ids. |
| A multipart crate | They own their stream, while our body has its own limits, and checks its sender again as it arrives. The parser is under 200 lines. |
| **Rewrite it as a PUT** | Chosen. Temporary keys, quotas, locks and billing needed no change. |

- **Version 2 is accepted for forms.** We refuse it elsewhere since it does not cover the body. In a form neither version does: both sign the policy and nothing else.
  boto3 makes it by default, and all of ceph's tests of forms use it.
- **Only listed fields become headers.** With every `x-amz-*` passed on, a policy that allows `x-amz-copy-source` by a loose condition would have lent out its key's right to read.
- **A file that contains the delimiter is refused,** unless what follows is a sound end of a form. It would otherwise be stored cut short.
- **curl sends `Expect` with a large form,** and no `Authorization`. That looked like an encoder that waits for its 401, so forms are excepted from the challenge.

## The commands

`rm -r` sent one request for each key, 32 at a time. It now sends each page of the listing as one DeleteObjects. These are seconds for 10,000 keys, on three servers in memory,
in three alternating runs on four busy cores. The new command was a test build, with overflow checks.

| before | after | boto3's listing and DeleteObjects |
|---|---|---|
| 2.63, 2.79, 2.54 | 0.32, 0.37, 0.54 | 2.06, 2.14, 2.15 |

`get` of a directory takes names from whoever could write to the bucket. It refuses those with `..`, `.` or an empty part, so that none leaves the directory and no two
share a file, and it replaces a link instead of writing through it.

## A quota before the body

The earlier check refused only a value larger than the whole quota, which needs no knowledge of the key. Now it reads the usage, and if the value would not fit as a new one,
the size of what it replaces, before and after reading the usage again. boto3 sends `Expect` with every PUT, so values under 1 MiB skip this, and pay for no extra round trip.
