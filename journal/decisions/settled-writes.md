# Settling every write in the log

Models that tested the order, the clients and the S3 interface found that most kinds of write ignored their id, that version ids were guessed afterwards, and that commands repeated a write without settling its first attempt.

| symptom | cause | fix |
|---|---|---|
| A repeated DeleteObjects, trim, append or change of tags undid later writes. | Each handler had to add the id, and three did. | All go through `s3/src/write/writer.rs`, or refuse the id. |
| Presigned copies both took effect. | The id's digest covered the signature. | It covers only what the query asks for. |
| Answers told wrong version ids. | An outcome was only a position. | The state machine gives and remembers a `Receipt`. |
| The repeat of a stored write got 507. | Room was checked before the id. | The refusal is ordered too, as `Command::Refuse`. |
| `bucket expire` and rewinds landed again later, and `rm` denied its own delete. | Their conditions could come true again. | The client gives each write an id, and repeats it or calls it off. |
| One sender's date shut others out, and a leap of the time forgot fresh ids. | Only 16 senders were told apart, and ids aged by a lower bound. | Each sender has a row for a week, and ids age by a clock that skips leaps. |
| Other bytes with one MD5 passed for the same. | Only ETags were compared. | Ids and rewinds compare a SHA-256. |
| A copy onto itself undid a change of tags. | Its guard named only a position. | The guard has the tags too. |
| A token removed a version through a paused server. | That server's own configuration decided. | A confirmed one decides, and so does the log. |
| A listing of versions repeated a key. | Its marker `null` lost its place once that version was removed. | The marker is a position. |

Leases could have fenced the commands instead. They were rejected because they exclude other conditions and do not cover settings.

It costs a SHA-256 of each body that has a proxy's id, an id for each of the client's writes, and a row for each sender. None of that has been measured. Nearly all of it needs level 12.

The tests are in `tests/cluster/once` and `crates/core/tests/state/senders.rs`.
