# A streamed upload through a balancer was lost if its server died

**Cause.** Under a streamed prefix, the printed HAProxy and nginx files passed a chunked PUT on at once. Neither program can repeat a body that it has passed on, and ffmpeg does not retry. So the segment was missing, unless a second encoder's went to another server.

**Fix.** Both files keep an encoder's upload whole, under any prefix, and `--buffer-streams` is gone. With `--front ADDRESS` they pass such uploads at once to a `shardwright front` on their own machine, which
keeps the body while it passes it on. They check that front's health, and keep uploads whole while it is down.

| option not taken | why |
|---|---|
| Route by token, so that two encoders never meet at one server. | It does nothing for one encoder. |
| A second server keeps a copy of the upload, and the balancer sends it the rest. | The bytes that were on their way to the dead server are in neither. |
| Keep the body in Lua or JavaScript. | That is a second front, in two more languages, and needs modules that not every build has. |

**Cost.** Without `--front`, an upload through a balancer reaches viewers only when it is whole. The command says so. In the quarter of a second after a front has died, one upload through HAProxy can get a single attempt.

**Tests.** `chunks_pass_at_once_both_ways_and_only_a_commit_ends_a_viewer_cleanly`, and “a streamed upload outlives its server with no front or a dead one” (since removed or renamed).
