# Small ways in which commands did or said the wrong thing

**Who found them.** Models that tested a user's daily work, and one that read the commands.

| how it showed | cause | fix |
|---|---|---|
| `rm -r B/d 2>&1 \| cat` deleted without asking. | It asked only if standard error was a terminal too. | It asks on the terminal of its standard input. |
| `get KEY /dev/stdout >> FILE` emptied the file. | It opened the file anew. | It writes to the open descriptor. |
| `get` turned mode 664 into 644. | The umask applied to the replacement. | It gives back the group, and then the mode. |
| `get` told of a full disk without saying whose. | The error had no context. | It names the file. |
| A file that shrank during `put` gave a server's address and an open outcome. | Any failed body counted as a broken connection. | It is a definite error about the file. |
| `get --range -5` of an empty object gave "malformed answer". | The client expected a range where it rightly got the whole. | It takes the empty value. |
| `bucket create` said `created` of a bucket that existed. | Both get 200. | It goes by whether the answer has a position. |
| `bucket wait B 0s` said that reads do not wait, while a prefix's did. | It printed only what it had set. | It prints the exceptions. |
| `--suspend` said that all versions stay. | A write replaces the null version, as in S3. | The help says so. |
| By reading: `bucket open` could fail without saying that the policy had changed. | It is two changes. | The error says so. |
| By reading: `log read` could get 410 for an oldest line that it had just found. | It found and read it in two requests. | It moves on until its first page. |

**Cost.** A script that runs `rm -r` with a terminal as its input needs `--yes`, wherever its errors go.

**Tests.** `commands::transfers`, `what_is_said_of_a_bucket_is_the_whole_truth` and `deleting_a_directory_needs_a_yes_although_its_output_is_piped`. The last three rows have none.

## Looked at, and left

- **A cut-off server shows its status to a revoked key.** It cannot know of the revocation. Refusing would take the status from every operator just when there is no majority.
- **A name that was reused before format 11** is open to its former owner. Nothing stored says whether a credential was meant for the later bucket, and revoking on a guess would cut off whoever remade their own.
- **Floods** take what they can, since there is no rate limit. [Sharing](../../../docs/sharing.md) says so.
