# Work that escaped admission

**What holds now.** Whole extents, long records and invited bodies are admitted by what they cost the link that they fill. Reads of old values are a class of their own in the link queues.

## The problem

Testers, who were models, showed seven ways to disable a sound cluster behind slow links. In each, admission counted an estimate at the door, and the work grew afterwards, just when the links were full.

## What was tried

The figures are single runs of the testers' scripts, with a lightly optimized build, on four cores of a busy machine.

| the load | the change | the result |
|---|---|---|
| 960 ranges of values without trees | none | 49 served, 41 of 144 puts stored |
| | Admit the extent, and shed the rest | Not built. Every server would still read every extent, which takes more than the links carry. |
| | Admit it, and have one server fetch it for the set | 896 served; all puts stored, in a median of 0.37 s |
| | and the class and the limit for old reads | 926 served; 0.19 s |
| batch deletes | The live limiter, weighed by the record | Not built. Its minimum is for each gateway, and all share the leader's link: nine would still admit 2.5 s of it. It also takes a late request that was alone for the unloaded time, and so would grow. |
| | A window of the leader's link, and a pause after a late record | 415 requests in 40 s, which is about what that link carries; the encoder's median 0.17 s |
| old reads beside new segments | The class of bulk work | Not built. Viewers would wait behind the shares of volumes, and take repair's part. |
| | A third class | new segments read in 0.16 s, from 3.5 |
| 1.5 times the links, from old volumes | The class, and 500 ms of the link in flight | all puts stored; 2,456 reads served for 2,397 MB of shares, so most were still hedged |
| | and no hedge while most holders are slow | 2,546 reads for 707 MB |
| boto3 at twice the peak | Invite bodies at the inbound link's pace | It was well again 10 s after the overload, but stored nothing during it. |
| | and answer every client that asks within 750 ms | 12 to 19 of 23 MB/s, with the links a third idle; the encoder lost nothing |
| | and a large body keeps no turn while it arrives | 20 to 23 MB/s, and well again within 10 s |

**Wrong guesses.**

- We thought that pacing the invitations would be enough, and so did the simulator. But boto3 sends its body unasked after a second, and a line that stands still refused nobody. The scenario's clients now do that too.
- Starting every import at the least limit held back one that ran alone on free links, which a scenario forbids. It is now done only on a paced link, or beside live writes.

## What was left

[One rule](permits.md) has since replaced the exceptions that remained.
