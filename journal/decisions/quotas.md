# Quotas

A bucket's quota is part of its configuration, and the state machine checks it at each write's position. It counts objects, old versions, markers and unfinished uploads.

## The problem

One customer's unfinished upload filled a small cluster while every bucket reported 0 bytes, and other customers got 507.

## A count that spans lanes

| option | verdict |
|---|---|
| Check at the gateway, against a recent count | A thousand gateways would each overshoot. |
| Apply every write to a bucket with a quota serially | A platform gives every bucket one, and would lose its lanes. |
| Add up each run's worst case on the serial thread, and end the run where it crosses | Every write would pay for a lookup on that thread. A full bucket that is retried would cut every run short. |
| Let the lanes decide, and check afterwards | Chosen, and the only one built. |

Each lane runs the ordinary rule, and notes what it granted and whether it refused. The run stands if all grants fit even with nothing freed, and no bucket that refused has changed. Otherwise it is applied serially.
So a full bucket whose customer keeps retrying costs nothing. One that keeps deleting and refilling at its limit makes each round that it is in serial, after the lanes' work has been wasted. That cost has not been measured.

## What is never refused

- **A completion.** An upload counts as one object from its beginning, and its parts as they arrive. Refusing at the end would waste the whole upload.
- **A recovery's replay,** since it may have been acknowledged.
- **An unlimited key's write during a restore.** A bucket may hold more than its quota, if that was lowered. The first idea was to have the restore lift quotas and set them again at its end. But an interrupted
  restore would then have found those buckets "configured otherwise".

## Ways around it that are closed

A bucket's own admin cannot set its quota. It could have deleted the bucket and made it again, so a limited key that deletes a bucket with a quota loses the right to that name.

## Uploads from format 10

Their rows have no size. The first record of format 11 counts them, up to a million rows, on every voter alike. The counts have a table of their own, since a bucket's row of usage also says that it is not empty.

## Tried against it

Of 300 puts of 1 kB that raced through six servers for a quota of 100 kB, exactly 100 were stored. An upload that format 10 had left unfinished was counted.
