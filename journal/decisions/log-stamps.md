# A log that says when, who and why

After a mistaken `rm -r`, the log showed what had gone, but not when, by whose key, or whether a lifecycle rule had done it. A follower of one channel had to read every line, and could not tell a quiet log from a frozen server.

## Where the time and the author are kept

The sizes here follow from the encoding, for a key's id of 20 characters.

| option | added to a row of history | |
|---|---|---|
| In each line. | 28 bytes a line | Every reader of rows changes, and old rows need converting. |
| A hash of the id, and a table of ids. | 16 bytes a row | The table must keep every revoked key for as long as its lines. |
| **After the row's lines: one time, and each run of lines with one writer.** | 29 bytes a row; 9 with a token | Chosen. Old rows simply end sooner, and what needs only the lines reads no further. |

A row is one batch, so the cost for each line falls as the load rises. A token's write named its sender already. A write by an unlimited key now does too, for 23 bytes in its Raft entry.
An append outlasts its row of history, so its value has the id as well; every other value pays one byte for that.

## Heartbeats

A follower that was written for earlier releases takes each line for a write, and may check that positions have no gaps or repeats. Even an empty line breaks one that parses every line as JSON.
So a heartbeat must be asked for. Only a follower with `bucket=`, which is new, gets them unasked.

A server reads a page of the log before each heartbeat. One that is cut off therefore sends none, and its follower moves on.

## Filters

The gateway filters whole pages, as it did for keys that are limited to some buckets. An index by bucket would make a long search faster, but every write would pay for a second row.
Trims note their last line for each bucket and not for each prefix, so a follower of a prefix relies on heartbeats to stay ahead of them.

**Tried against it.** A token, an anonymous reader and a key for another bucket were refused. A follower that asked for no heartbeats got none. The `log tail` of `16c6663` reads the new fields, but stalls at a `change_version` line.
