# Buckets' sizes, and the access log

**What holds now.** The state machine keeps one row for each bucket with its objects and bytes. `status` shows them on any server, and only the
leader exports them as metrics. The access log is a file of JSON lines that a thread of its own writes. Failed uploads are warnings in the ordinary log.

## Counting

An operator could not tell which bucket was filling the cluster without listing it.

| where the counts live | why not, or why |
|---|---|
| Nowhere: scan the bucket. | A bucket may have 10^11 keys. |
| In the catalog, which every server has. | It is sent whole to 1,000 servers whenever it changes, and this would change it with every write. |
| In the head, in memory. | Readers get a copy after every round of applying, so each round would copy 10,000 buckets. |
| **In the index row that already counted a bucket's objects.** | Chosen. It is written at most once for each record and bucket. It costs a status one lookup for each bucket. |

A voter reads those rows as they are, so its status still needs no majority. A subscriber asks its relay, and leaves the buckets out if that takes over a second.
If every server exported them, 10,000 buckets and 1,000 servers would make twenty million series, so only the leader does.

The parts of unfinished uploads are left out, because they are freed later by sweeps, which do not know their bucket.

The simulator adds up its model's objects at every checkpoint and compares the rows, and does the same with the status at the end of each run.

## Logging

With default settings, an encoder with a wrong token left no trace but a counter.

- **The access log does not go through the server's own log,** which writes to standard error in the caller's thread, so a stuck reader would stop requests.
  Requests put their lines in a bounded queue, and lines that do not fit are dropped and counted.
- **It names what is logged, instead of what is hidden.** Headers and queries are never logged. A caller's id is logged only once it is verified, since a client
  that has swapped its id and its secret sends the secret as its id.
- **Warnings have two allowances,** of one a second each. With a single one, a stranger's flood would hide a real encoder's failures.

## Traffic, for billing

Bills had to be made from every server's access log, which may drop lines. Each server now counts requests and bytes by bucket.

| option | why not, or why |
|---|---|
| Replicate the counts | Exact across crashes, but reads would make writes, for counts that Prometheus keeps anyway. |
| The Prometheus library's vectors | Each request would hash its labels three times, and a scrape would build an object for each series. |
| **A block of atomics for each bucket, printed directly** | Chosen. It has about 450 bytes, and a request looks it up once. |

- **Statuses are classes.** With the 19 of `requests_total`, a bucket could have 200 series on each server.
- **An account is opened without asking whether the bucket exists,** since a subscriber hears of a new bucket up to 250 ms after its first write. It is shown once the bucket
  is known or a request has succeeded. At 20,000 accounts, those of names that are no bucket are dropped.
- **Idle buckets keep their series.** A series that comes back loses its first sample to `increase`, so dropping them would make a quiet customer's traffic free.
- **Bytes are counted where the socket takes or gives them.** `Content-Length` would bill a viewer who skips through a film for all of it each time.
- **A download by position** needs its line of the log to find its bucket. That lookup runs beside the read.

**Cost.** In a loop over 10,000 buckets, on one core of a busy machine, a request's counting took 0.67, 0.54 and 0.57 µs, which includes making its answer. A small GET costs over 100 µs.
Printing those buckets, with three operations each, took 24 to 28 ms and made 4 MB. The main job was not timed with and without it.
