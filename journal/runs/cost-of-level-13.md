# What the fixes of level 13 cost the main job

They show no clear change in processor time or latency at 400 MB/s, although values now have [hash trees](../decisions/hash-trees.md).

`BENCH_DIR=/dev/shm benchmarks/bench live --rate 400 --duration 20` ran 25 servers on 32 idle cores of an AMD EPYC, with the two builds in turn, after a warm-up of each.
The data was on tmpfs, so this says nothing of disks, of ranges, of repair, or of the highest rate. Every run stored 400 MB/s with no failure or wrong answer.

| build | p99 in ms: put | get | put of 4 MiB | get of 4 MiB | CPU s for each GB |
|---|---|---|---|---|---|
| `ef3e5266` | 64.0 | 25.9 | 76.8 | 33.0 | 38.4 |
| `09d2c15a` | 67.6 | 26.1 | 70.1 | 41.7 | 37.5 |
| `ef3e5266` | 59.9 | 24.4 | 67.1 | 31.4 | 38.0 |
| `09d2c15a` | 62.0 | 24.8 | 63.2 | 31.0 | 37.1 |
| `ef3e5266` | 60.2 | 23.9 | 67.6 | 30.7 | 37.1 |
| `09d2c15a` | 62.2 | 24.7 | 63.7 | 30.8 | 38.4 |

The p99 of puts was 2 to 4 ms higher in each pair, but the ranges overlap.
