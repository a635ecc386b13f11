# Promise 4 when a zone returns just as four more fail

**The question.** Do 25 real servers serve within 20 s, under load, if a majority needs a voter that has been away for eight minutes?

`benchmarks/needed-zone` kills nine servers, and writes the backlog as deletes in batches. Eight minutes of 30,000 writes a second are 14.4 million. It then starts `live`, kills the leader and three more, and starts the nine.
In every run one of the nine is behind a link of 6 Mbit/s. The servers shared 16 cores and kept their data in memory, with `recent_bytes = 50000000`. Each row is one run, and no answer was wrong.

| links | `live` | missed | the leader feeds | build | the twelve that stayed serve after | the eight that returned, after |
|---|---|---|---|---|---|---|
| no limit | 200 MB/s | 3.4 million, 151 MiB archived | all | release | 10.5 s | 16 s |
| no limit | 200 MB/s | 14.4 million, 843 MiB | all | release | **26.8 s** | 35 s |
| no limit | 200 MB/s | 12.5 million, 723 MiB | one | for tests | 11.6 s | over 25 s |
| no limit | 100 MB/s | 7.2 million, 390 MiB | all | for tests | **28.2 s** | over 40 s |
| no limit | 100 MB/s | 7.2 million, 390 MiB | one | for tests | 11.9 s | 32 s |
| 1 Gbit/s | 100 MB/s | 7.2 million, 390 MiB | all | release | **38.2 s** | 38 s |
| 1 Gbit/s | 100 MB/s | 7.2 million, 390 MiB | two | for tests | 18.4 s | 44 s |
| 1 Gbit/s | 100 MB/s | 14.4 million, 842 MiB | one | for tests | **24.6 s** | over 30 s |

The build for tests is slower, and wrote only 12.5 million in the time allowed. The fourth and fifth rows are of one binary, but the machine was busier in the fourth, whose backlog took half as long again to write. A first run ran out of its 40 GB, with clients that never gave up; that was not traced.

**Where the time went.** The restarted voters wait 5 s for the four, and the election takes 0.5 s. The rest is copying. The leader [fed all nine at once](../bugs/availability/leader-feeds-a-whole-zone.md), which is fixed. The slow follower held nobody up in the copying.

**What still misses.** The last row is [the known issue](../bugs/availability/needed-voter-copies-too-much.md): one copy takes 7 s of the link at the least. Three things added to that, and none is fixed.

- The leader did not name a bare majority in its first 10 s, though it fed only one. We think that it went on to feed a second, for its wide quorum. The cause was not traced.
- It then resigned, as any leader does that commits nothing for 10 s. That cost 0.8 s, here and twice in the sixth row. A leader that gains on its followers could be spared, but one on a slow link would then stay too.
- Its successor's naming took 3.3 s.

In the third row the leader stood again seven times in the 17 s after it first served, as voters fell behind on the busy cores. What clients saw of that was not recorded. In the fifth it stood again once, and the puts' p99 was under 0.3 s from about 10 s after the first write.

A voter that needs a whole index was not measured, nor were frozen servers in place of the killed four.
