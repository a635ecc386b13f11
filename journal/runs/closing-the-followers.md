# The closing checks of `join`, `record` and `clip`

A model ran these on three cores of a busy machine, just before the last small changes of [the fold's rules for backlogs](../decisions/fold.md#backlogs).

## A start with 5,000 playlists

`benchmarks/takeover --nodes 1 --runs 2 --other BUILD`. Each playlist lists five minutes, and has already been joined and recorded. The aim is 30 s and 1 GiB. Browsers and encoders shared the cores.

| build | `join` | `record` | misses of 20 live streams |
|---|---|---|---|
| release, before those rules | 8.2 and 8.6 s, 543 MiB | 8.5 and 7.4 s, 230 MiB | 0 |
| the tests' profile, with them | 11.5 and 12.8 s, 576 MiB | 8.4 and 10.5 s, 230 MiB | 0 |

The profiles differ, so the rows do not say what the rules cost. A first start, with all still to be copied, was not measured.

## Players

The encoders and the page of `tests/interop/join_players.py` ran with three servers and a front. One encoder was killed, and then two servers for 12 s. Each row is one run for each packager that it names.

| set-up | hls.js | dash.js | a clip across both |
|---|---|---|---|
| The players' default retries; ffmpeg and Shaka Packager | **Gives up** in the outage. | not seen | not made |
| Retries for 30 s, and a window of 8 s; both | Goes on. | **Stalls.** In a second run with ffmpeg, its period had left the manifest. | **Refused** in that run. ffmpeg deleted its segments, and that front stored the deletes before the playlists. |
| The same with `--window 60s`; ffmpeg, which deletes nothing | Goes on. | Goes on. | 47 segments, which hls.js plays to their end. |
| The same; Shaka Packager 3.4.2 | Goes on. | Goes on. | **Refused,** since its playlists have no program dates. |

Both players followed the change of encoder in every run. To play through an outage, they need retries that outlast it. dash.js needed a window that does too, and its stall with the shorter one was not traced.
