# Rewinding a bucket

Versions make a mistaken `rm -r` survivable, but undoing it took a request for each key, chosen by dates. A version's id is its position, so the one order says exactly which was current after any write.

| option | |
|---|---|
| Remove the later versions and markers. | It moves no bytes, but destroys data, cannot be undone, and fails on locks. |
| One record that rewinds a prefix. | It would be atomic, but its work has no bound, and it spans lanes. |
| A new version that shares the old one's bytes. | Every extent has one owner, on which freeing and merging rely. |
| **Copies and deletes, from the client.** | Chosen. The servers need nothing new. It costs the restored values' space again. |

The listing alone is not exact. If the version that was current has since expired, an older one looks as if it had been. And a key that was overwritten before versioning began looks as if it had not existed, so it would be deleted.
So the command reads the log since the position too, and compares: each logged write must still have its version or a line that removed it, and no removed version may be newer than the chosen one.

**Tried against it.** Random puts and deletes, rewound to six positions, showed that [tags were ignored](../bugs/backups/rewind-ignores-tags.md). It was exact for 1,100 keys after `rm -r`, and for a redundant prefix in a locked bucket. A full quota makes it fail, and say how to go on.
