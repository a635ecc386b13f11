# `put` gave up on a part before its turn had come

**Who found it.** A model that tested the commands, by reading. It is shown with a scripted server, and not under real overload.

**How it showed.** A server may keep a bulk write waiting for 25 s. The client hung up after 10 s of silence and lost its place in the queue, and the commands gave up after the second such attempt.

**Fix.** After a timeout, the upload of a part or of over 16 MiB asks that server for its health, and goes on waiting if it passes. It does so twice at most. That wait does not cost it the attempt at another server.

**Cost.** Such an upload leaves a frozen server a second later, and a dead connection to a healthy one after 30 s. A smaller value that is bulk only by its key's class, and a copy, get no more time.

**Test.** `a_part_waits_for_its_turn_at_a_healthy_server_but_not_for_ever`.

## Also seen: a rewind left empty uploads

The same tester saw that once, after a server had failed. The client repeated the beginning of an upload whose answer was lost. From level 12 its attempts share an id, which has cured it: see `a_rewind_leaves_no_empty_upload_if_an_answer_is_lost`.
