# What the first fixes of level 14 cost the main job

Nothing that three runs can show. `f2a1a64e` and `b9b201e4` ran alternately on an idle machine with 32 cores: 25 servers on tmpfs, default settings, and a fresh cluster for each load.
No request of the 18 loads failed, was refused or was wrong. Times are in ms, and processor seconds are those of the measured window.

| load | figure | `f2a1a64e` | `b9b201e4` |
|---|---|---|---|
| `live`, 400 MB/s for 16 s | PUT, median | 25.9, 17.2, 16.8 | 16.6, 18.2, 17.0 |
| | PUT, p99 | 257, 45.8, 47.1 | 45.6, 47.9, 46.8 |
| | GET, p99 | 60.2, 22.3, 24.3 | 24.6, 25.2, 25.5 |
| | servers' seconds | 270, 250, 256 | 268, 248, 250 |
| the same through 4 fronts | PUT, median | 25.1, 24.3, 23.4 | 23.9, 24.5, 24.6 |
| | PUT, p99 | 76.8, 88.6, 76.3 | 73.7, 89.6, 76.8 |
| | GET, p99 | 36.9, 42.5, 36.9 | 38.1, 44.5, 37.6 |
| | servers' seconds | 223, 220, 217 | 223, 218, 221 |
| | fronts' seconds | 47.4, 46.1, 44.9 | 40.1, 39.9, 40.3 |
| `mix`, 7,000 writes a second for 10 s | PUT, median | 54.3, 40.5, 35.3 | 39.7, 39.9, 41.7 |
| | PUT, p99 | 322, 148, 155 | 178, 155, 138 |
| | GET, p99 | 215, 90.6, 102 | 118, 94.2, 80.4 |
| | servers' seconds | 218, 205, 206 | 203, 206, 204 |

The host disturbed the first run of `f2a1a64e`, which waited 9 s for processors, against under 1.4 s in the others. Without it, the newer build's direct GETs have a p99 that is 1 to 2 ms higher, and those of 4 MiB a median that is 8% higher.

The fronts took 13% less processor time. No one change can be credited with that, since the builds' optimisation profiles differ too.
The highest rate, real disks, slow links and faults were not measured.
