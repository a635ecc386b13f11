# A front that does not give up

## The problem

[The front](front.md) had three timers that ended a wait by giving something up: 15 s for order, 60 s for silence, and the age of a write id. Each hid a way to deadlock, and each lost data on a healthy cluster or after an outage.
Without the first, ffmpeg's `single_file` blocks: its recording waits for an empty put that ends only with the stream. Without the second, unfinished bodies fill the spool for good.

## Choices

| question | options | choice |
|---|---|---|
| How does a long write wait for its turn? | Cutting the earlier write loses it. Keeping the later one in memory bounds its size. | Send it early, and keep back only its last piece. An attempt that is given up can never get that piece. A server no longer orders a front's writes itself, since it may get them in the other order. |
| What if unfinished bodies fill the spool? | A disk only moves the limit. Dropping played bytes whenever the spool is short would lose them in an outage, when servers still read what they cannot store. | Only when nothing in the spool is about to be stored, leave the largest upload to a server that has just passed its health check. |
| When is silence the client's fault? | Stopping the timer whenever the spool is full would let one dead connection, and the writes behind it, fill the spool for ever. | Count it unless the cluster is out, or the spool is full and emptying. |
| How does the front know a stranger? | A route that checks credentials would not exist on older servers. A HEAD proves nothing of a signed PUT. | `Expect: 100-continue` on the write itself. A server asks for the body only once it has accepted the request. |

## What is left

An upload that the spool cannot keep is lost with its server, as it would be without a front. Writes that the front has not read yet, behind a held-back one on their connection, have no place in the order.
