# Expiry, open buckets and encoders

**What holds now.** The leader decides by [a majority's clocks](../bugs/data-loss/wrong-clock-expires-early.md) that objects have expired, and proposes a record. Every voter checks the
rule and the object's position again before it deletes. A rule whose ID starts with `seconds:` gives the age in seconds. A write
that is made with a token completes even if its client hangs up. The schedule in the leader's memory is gone: it is now
[kept in the index](expiry-schedule.md).

**Problem.** A stream's old segments must go by themselves, its viewers have no keys, and its encoder cannot sign. None of
that may bend linearizability, or slow a PUT.

All times and rates here are from five servers (three, for the last two tables) on one 32-core machine, at a load
average of 85 to 275. They show orders of magnitude, no more.

## Who decides that an object has expired

Servers' clocks differ, so none can hide or drop an object by its own: a read through one would find what a read through
another had just missed. The leader therefore proposes a record with its clock's reading, the keys, and the position
that each key held. Applying it checks the rule and the position again. So the record may come twice or an hour late,
and what is left to trust is the time alone.

That trust is real: a leader whose clock is a year ahead deletes everything that any rule covers. Both that time and
the dates of writes have [since come from a majority](../bugs/data-loss/wrong-clock-expires-early.md).

## Finding what has expired

| option | why not, or what it costs |
|---|---|
| Rows ordered by time | Every PUT and DELETE writes one more, on every voter. A new rule must still scan what is there. |
| Follow the history | It is capped, and users trim it, so it may be shorter than the age. |
| Scan the prefix again and again | Under steady writing something is always due, so a large bucket is never left alone. |
| **Remember, for each run of 1,024 keys, when to read it again** | Nothing on the path of a write, and a key and a time in memory for each run. A new leader reads everything once. |

The schedule has since [moved into the index](expiry-schedule.md), and its search no longer overlaps its record.

Only the last was built; the others were ruled out on paper. With keys in no order of age every run is always nearly due,
so a run rests for a tenth of the lifetime. In the state machine's test (200 keys a second, for 60 s each) the search reads
3.9 rows for each expiry if keys sort by age, and 11.3 if they sort by stream. Keys that are not due are read once.

The first version asked for a read index, searched, and waited for its record of 1,024 keys, one after the other. It
cleared a backlog at 46,000 to 71,000 a second. But while clients saturated the cluster with 21,000 writes a second (at a
median of 6 s), it fell steadily behind: 375,000 objects were alive after 24 s, under a rule of 5 s. Every step waited in
the clients' queues twice. Now the next search overlaps the last record, which holds 2,048 keys. Run alternately:

| | a backlog, in objects a second | alive after 11 s of 20,000 writes a second, under a rule of 3 s |
|---|---|---|
| one after the other | 47,000, 18,000, 67,000 | 105,000, 76,000, 68,000 |
| overlapped | 40,000, 151,000, 75,000 | 68,000, 70,000; in the other run the clients got only 7,900 a second |

The ranges overlap, and the saturated case was not repeated. Expiry has no priority over clients, so in an overloaded
cluster it can still lag. Nor does it rest, so clients feel a backlog being cleared. With 200 small writes a second beside it:

| backlog, gone in about 2 s | p99 before, ms | p99 meanwhile, ms |
|---|---|---|
| 224,000 | 17 | 131 |
| 164,000 | 10 | 39 |
| 142,000 | 12 | 78 |

The simulator's checker once failed a run with expiries, wrongly. It dated each expiry after the requests that were told
earlier positions, and a repeated append is told an old position however late it is made. It now counts only puts and deletes.

## An age in seconds

S3's rules count days. An element of our own would be refused by every SDK before it was sent, and a header would be lost
when a tool read the rules and wrote them back. An ID that starts with `seconds:` passes through both. Copied to another
store, such a rule keeps things for too long, which is the safe way to be wrong.

## What a request pays

Each answer looks its bucket up in the server's copy of the catalog, under two read locks, without allocating. The
servers' CPU for a PUT of 1,000 bytes, at 5,000 a second, in µs; any difference is lost in the noise:

| without the lookup | with it | with it, and a rule that adds `x-amz-expiration` |
|---|---|---|
| 341, 360, 290 | 299, 316, 415 | 357, 494, 292 |

A server that is cut off cannot know that a bucket has been closed. An anonymous read therefore needs the same recent
confirmation as an access key, and the bucket is looked at again after it.

## ffmpeg hangs up

On the first run of the video example the player could not load even the first segment that the playlist named. ffmpeg 5.1
closes its connection after the last chunk and goes on to the playlist, and our HTTP server drops a request whose client
has gone. That is right for a client that has given up, and it is how an overloaded server sheds work. So only writes
with a token, which exists for such encoders, are carried through.

Not waiting has a second effect: the small playlist can overtake its segment, and during an election several playlists
wait together and could be ordered either way. A token's writes to one key now keep their order, and a
[waiting read](waiting-reads.md#playlists) covers for a late segment. Content types are
guessed from names for those writes alone, so S3 clients get exactly what they stored. The example then delivered 600 of
600 frames through a killed leader, in each of its first three runs.

The steps of this mechanism are in [the design](../../docs/design/time.md#the-time).
