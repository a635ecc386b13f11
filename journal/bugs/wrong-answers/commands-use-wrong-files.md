# Commands read and changed the wrong files

**Who found them.** A model that tested the operator's procedures.

| how it showed | cause | fix |
|---|---|---|
| After an HTTPS cluster's directory was moved, no command could reach it. | `cluster.json` has absolute paths, among them the CA's. | A path into the old directory means the same file in the present one, if that exists. Relative paths would have broken scripts, and left old files wrong. |
| A drain of a clone, with its `--endpoints`, removed the set from the original's directory. | The command changed whichever `cluster.json` was named too, as by `SHARDWRIGHT_CLUSTER`. | `drain` and `move-voters` change it only if its own servers show the change. |
| A running front never reached a new set over HTTPS. | `add-set` rewrites the CA's file for the new hosts, and a client read that once. | It is read for each new connection. |
| `add-set` gave new servers secrets that had been replaced. | It copied server 0's file, which nobody keeps up once its set is removed. | It copies a current voter's. |
| `drive add` and `move-data` failed as installed. | They gave the rewritten file its old group, root's, which its owner may not. | The group may change if it has no rights of its own. The draft is now private from the start. |

**Cost.** One small read of a file for each HTTPS connection of a client.

**Tests.** `commands::directories`, and `an_owner_rewrites_a_file_of_another_group`.
