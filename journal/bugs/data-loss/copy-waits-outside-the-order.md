# A copy behind a 503 on its connection undoes a later put

**Found by** a model, as a tester that recorded clients' requests through fronts.

**How it showed.** In an outage a copy gets 503. The client's next copy, of another key, hangs on that connection, and the client gives it up. It puts that key on a new connection, and gets 200. Then the copy lands. It showed in 3 runs of 3, and also with a signed delete in the second copy's place.

**Cause.** A write that could be a stranger's waits for those before it on its connection, and only then takes its place in the order. That wait was meant for pipelined writes. But since [copies are called off](copy-in-doubt-undoes-a-later-write.md), one has its answer long before it is settled. So an ordinary client's next request waited for the whole outage where no other write could see it. Reads on that connection waited too.

**Fix.** A request follows only those on its connection that have no answer yet. A copy that is being called off holds up its own key, and nothing else.

**Cost.** None.

**Test.** `a_copy_behind_a_503_on_its_connection_does_not_undo_a_later_put`. The front's simulation gives each write a connection of its own, so it cannot show this.
