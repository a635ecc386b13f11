# `status` did not name the way on

**Found by** a model that followed the runbooks.

- One disk was lost, and then the power. The other voters waited for `cluster go-on`, but the empty server's status said only that it had no identity.
- Voters that were full of keys were recovered. The index that each had set aside left no room for the survivor's, and `status` only asked for more space.

**Fix.** A server without a disk passes on why its peers wait. After a recovery, `status` names the directories to move away, and in one run the voters came up once they were gone. No server deletes them: until the copy is complete, they are the only other index.

**Cost.** The second still takes an operator.

**Test.** `a_voter_without_a_disk_names_the_command_that_the_others_wait_for`. The second message has none.
