# What the fixes of level 12 cost the main job

The latest runs, which are the last below, show no clear change in processor time or latency. Nor did two earlier comparisons. In another, processor time rose by 4% at the median and the p99 of puts by 6%, with ranges that overlap.

`BENCH_DIR=/dev/shm benchmarks/bench live --rate 400 --duration 20` ran 25 servers on 32 idle cores, with the two builds in turn, after a warm-up of each. The data was on tmpfs, so this says nothing of disks, nor of the highest rate.
`f5d59128` lacks the last changes to admission, for [overload on few cores](../bugs/availability/overload-on-few-cores.md). Every run stored 400 MB/s with no failure or wrong answer.

| build | p99 in ms: put | get | put of 4 MiB | get of 4 MiB | CPU s for each GB |
|---|---|---|---|---|---|
| `6bfd556f` | 60.9 | 24.3 | 66.6 | 29.7 | 37.6 |
| `f5d59128` | 61.7 | 24.8 | 63.0 | 34.6 | 38.0 |
| `6bfd556f` | 64.8 | 25.9 | 71.2 | 34.0 | 38.4 |
| `f5d59128` | 60.9 | 24.6 | 63.5 | 38.4 | 37.0 |
| `6bfd556f` | 60.2 | 23.8 | 69.1 | 29.8 | 37.5 |
| `f5d59128` | 62.7 | 25.0 | 67.1 | 33.5 | 38.1 |

The same runs on the later `f3fa5ede` took 37.1, 35.7 and 40.1 CPU s for each GB, in turn with 39.6, 35.9 and 34.6 for `6bfd556f`. That is no clear difference either.

`ec9318c0` also hashes every extent that it reads whole. Again no request failed.

| build | p99 in ms: put | get | put of 4 MiB | get of 4 MiB | CPU s for each GB |
|---|---|---|---|---|---|
| `6bfd556f` | 66.6 | 26.6 | 73.2 | 37.1 | 39.6 |
| `ec9318c0` | 70.1 | 28.4 | 75.3 | 36.9 | 39.6 |
| `6bfd556f` | 63.5 | 25.1 | 64.0 | 31.0 | 38.1 |
| `ec9318c0` | 67.1 | 26.4 | 75.8 | 33.0 | 39.9 |
| `6bfd556f` | 63.2 | 25.1 | 67.6 | 34.6 | 37.2 |
| `ec9318c0` | 60.9 | 25.0 | 63.2 | 35.3 | 37.9 |

`9197e98f` has all the fixes but one, for repeated changes of tags. No request failed. In two runs of `6bfd556f`, the first and the last, the machine waited longer for its cores, which may explain their latency.

| build | p99 in ms: put | get | put of 4 MiB | get of 4 MiB | CPU s for each GB |
|---|---|---|---|---|---|
| `6bfd556f` | 100.4 | 42.2 | 130.0 | 51.2 | 40.6 |
| `9197e98f` | 87.6 | 33.3 | 90.6 | 44.0 | 40.4 |
| `6bfd556f` | 82.9 | 31.9 | 108.5 | 42.5 | 40.1 |
| `9197e98f` | 78.8 | 32.1 | 93.2 | 41.7 | 40.2 |
| `6bfd556f` | 102.9 | 42.5 | 118.8 | 60.2 | 40.9 |
| `9197e98f` | 82.4 | 32.5 | 102.4 | 41.0 | 40.8 |
