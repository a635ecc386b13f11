# At a front, an idle upload holds its key for a minute

**Found by** a model, as a tester.

**How it showed.** A client began a PUT and sent no more. A later upload of that key with the same credential waited for 59.5 s. An SDK that repeats a put whose connection has died meets that.

**Cause.** A write waited for each earlier one of its key until that was stored or cut, and a client is cut only after a minute of silence.

**Fix.** A write that has been whole for 5 s passes the earlier ones of its key, if all have been idle for that long and the spool is not full. They cannot end meanwhile. If it is stored they get 409, and if it is refused they go on. So neither a stranger nor a failed condition can cut an upload.

Passing at once would be right for clients that await their answers. But ffmpeg ends an earlier write just after a later one, and each version of a key would then have to win a race.

A tester found two faults in our first rule within minutes. A playlist passed an idle one and then waited for another playlist, which waited for the idle one: a ladder's playlists stood still for good. So a write now passes only when it waits for nothing else. And the delete of an old version cut an upload that it did not replace, so such a delete does not pass.

**Cost.** In a bucket with versions, the idle write leaves none.

**Test.** `tests/cluster/front/idle.rs`.
