# The stalls and unexplained runs that this journal had left open

A model gathered what other entries admit about outages and room, and another then tried each. "By reading" means that nothing was run.

| what was admitted | what was done | verdict |
|---|---|---|
| Many miscoded shares keep a value unreadable. | Reproduced with 37 servers. | [Fixed in part](../bugs/availability/many-miscoded-shares-of-one-pack.md#larger-sets-and-upper-layers), and a known issue. |
| No direct append was ever torn. | `torn_direct_appends_lose_no_acknowledged_value` tears one on every real server, sector by sector. | No loss. A device that destroys a whole sector as it loses power was not tried. |
| A cluster took 138 s to settle, writing and dropping shares. | The same symptom was reproduced. | [A bug](../bugs/availability/short-timeout-abandons-moves.md), fixed. |
| Snapshot sources that fail after their first answer. | Reproduced. | [Fixed later](../bugs/data-loss/silent-source-stalls-majority.md#sources-that-fall-silent-later). |
| Three or more sources that only ping. | `sources_that_only_ping_are_not_tried_one_after_another` has five. | Already fixed. |
| With slow syncs, a read waits for seconds after a freeze. | Reproduced. | [A known issue](../bugs/data-loss/slow-disks-elect-nobody.md#reads-after-a-freeze). |
| A large tail, on 25 links that slow to 1 MB/s. | Three seeds, with bursts of 4 MB of keys. | Each served within 20 s. The scenario took minutes, and was not kept. A larger tail cannot: twelve copies of it must cross the links before anything commits. |
| Two namings after a long inquiry; a slow clock beside a voter that answers no canvass. | Not tried. | [Still open by reading](../bugs/data-loss/paused-member-prolongs-naming.md), with no test. |
| Beside twelve sick servers, a put of 5 MiB ended 22.7 s after a restart. | `a_large_value_is_stored_in_time_after_a_restart_beside_twelve_sick_servers` took 10.9 s in each of three seeds. | Not reproduced. The simulator has no processor time, and that put writes 65 MiB on a machine that was shared. Crash loops and full disks were not among the ailments. |
| Reads of 2 MB ended after 8 s with no complete answer, instead of 503. | `a_read_that_loses_its_majority_halfway_ends_with_an_error_in_bounded_time`. | No bug, if their answers had begun. Such a value has two packs, and after the first only a cut can refuse the rest. The record did not say. |
| Writes pause for 2 to 4 s when voters return under 30,000 writes a second. | A like pause was reproduced in the simulator, on slow links. | [A known issue](../bugs/availability/returning-voters-stall-writes.md#servers-that-measure-their-links). |
| A full voter that has fallen behind serves nothing. | By reading. | It is one faulty server. It could make room only by destroying its index before the new one is whole, [which was tried and withdrawn](full-voters.md). One seed in about 40 of `a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index` left it 488 bytes short after the deletes, which was not traced. ZFS has still not been tried. |
| Memory exceeds `memory_bytes`. | By reading. | No promise is broken: the manual calls it no hard limit, and gives the terms for packs and ids. The backup commands' memory was not measured. |
| A busy cluster may never say `settled`. | By reading. | No bug: it has something left to prune. [Its dead space is now bounded](../bugs/availability/trickle-keeps-dead-space.md). |
| Servers with no fault lost contact, at load averages over 250. | Nine servers on one core were swamped by 5,000 to 8,000 clients, in five runs. | None had an election. Not reproduced. A process that gets no processor for seconds is paused, and is rightly taken for down. |
| One write took 2.43 s; runs collapsed at 350 MB/s. | Their logs are gone. | The first is within promise 4. The second may have been [overload](../bugs/data-loss/overload-is-noticed-late.md). |
| Three runs of `benchmarks/growth` failed. | One more, from 3 servers to 25 at 5 MB/s, on four cores that up to five simulators shared, at a load of about 90. | Every move and drain ended, and nothing was lost or wrong in 123,719 requests. But with 12 down, no GET succeeded through two servers for 23 and 24 s, which breaks `survives`. [A later run was traced](#growth-on-starved-cores). |

## Growth on starved cores

`benchmarks/growth --rate 5` was run again with `1e0637e4`, on four shared cores at a load average of up to 380. Nothing was lost or wrong in 139,207 requests, and the video gave up none while the cluster grew.
Once 12 of 25 were down, it broke `survives` and `recovers`. It was not repeated on idle cores.

**Many gaps in GETs are the checker's.** It asks that some GET succeed through each server every 20 s, whether or not it has sent one for a value that exists. Its few clients were waiting for slow writes.
In each of 14 such gaps, of 25 to 61 s, the server answered GETs with `NoSuchKey`, and served 22 to 76 other requests. In the longest no GET failed. In two, two GETs timed out. The check has not been changed.

**The servers were overloaded.** With 12 down each byte is written 13 times, and a round of video began every 16 s although the last had not ended. A round stored as little as nothing of its 5 MB/s.
For `recovers`, the checker asks 25 servers in turn, twice, within a minute. When it gave up, `status` had all 25 up.

**One stall was real, and is explained only in part.** The 12 that had missed 55,000 entries were started as 12 others were killed, and no PUT succeeded for 45 s. There was a leader after 7 s, and all had applied those entries after 20 s.
From the 23rd second to the 43rd no server logged a new entry, though the leader stayed. Two running servers were each taken for down for a second, and a bare majority needs every one.
One run of just that exchange, with 67,000 missed writes and no other clients, at a load of 86, served after 6.5 s. So it is not reproduced, and has no test.
