# Steering by load, and hedging

**What holds now.** Fronts and the Rust client share the crate `steering`, whose steps are in [the design](../../docs/design/steering.md). A segment goes to the less loaded of two servers, and a referral leads its readers there.
A late server is passed by, and a late request is sent to a second server too. Only a success or a settled refusal counts while another copy may take effect. [A later entry](steering-among-starved-servers.md) changes how servers are judged, and who can refer.

## The problem

On 25 separate machines the main job held 114 MB/s, while the median server used under one core. Two or three machines were short of processor time at any moment, and others a minute later.
The layered code lets a write ignore slow holders. But a slow gateway kept its clients, and 1% of the requests is enough to miss the limit.

Where links are the limit, the servers sent 8.4 bytes for each one stored, of which 2.8 only relayed a value to the server that its reader had happened to ask.
A trial with a generator that knew every server's load gave these figures, behind 1 Gbit/s, in one run each:

| each segment goes to | MB/s held | bytes sent for each | p99 of PUT and GET, ms |
|---|---|---|---|
| any server | 230 | 8.4 | 203, 234 |
| its key's server, and so do its readers | 290 | 5.3 | 225, 210 |
| the less loaded of two, and so do its readers | 330, and no ceiling was found | 5.3 | 156, 155 |

## Choices

The options below were weighed by reasoning, and only the chosen ones were built.

**Finding the server that took a value.**

| option | |
|---|---|
| a table that fronts share | It is state to keep and to lose, and misses what is written without a front. |
| asking both candidates | It doubles the requests, and misses the same. |
| a hint in the value's own answer | It helps only the next reader at the same front, and a segment has three readers in all. |
| a redirect | S3 clients do not follow one, and a front would have to trust an address from an answer. |
| **a referral to a server's id** | A voter has the gateway's id in its index, and answers without a round. It costs one round trip, and also finds what was put to any server. |

A segment leaves its first server only to gain 3 ms, so an idle cluster refers nobody. A server that does not vote has no index, and asking a voter first would cost every read a round. So such a server says that it cannot refer, and keeps its keys' segments.

**Whose knowledge of the load.** Each of four fronts sees a quarter of the segments, and one of 4 MiB takes 180 ms of a link of 1 Gbit/s, with its readers. Bytes in flight also miss those readers, who come later.
So the server keeps the trial's virtual queue itself, and tells it in each answer. A front adds what it has placed since. Waits are the front's own measure, since a stalled server reports nothing.

**When a request is late.** A running 97th percentile rises with the very stalls that it should cut: three servers that stall a third of the time make 4% of the requests late. A fixed time suits no two networks.
So the tail is estimated from the median and the 80th percentile, for each size of request.

**Learning from a hedge.** If the loser is dropped, its server is seen to be 10 ms late whether it has stalled for 15 ms or for 200. Shunning every server that loses would, by arithmetic, take a seventh of the reads from their value's server, and add 0.4 bytes for each stored.
So a read that loses is heard out. A write is not, since dropping it may spare a slow server its work.

**Waiting reads and streamed uploads.** A bucket can make either of any request, and a front does not know the buckets' settings. So a timed request says that it is, and the server declines it where it would wait or stream.
That costs a read which its bucket makes wait one more lookup. A server of the last release would not decline, so nothing is hedged from or to a server that has given no report.

**A signed write whose client has left.** An SDK that has timed out repeats its write under no id, perhaps through another front, and goes on to delete the key. A further copy from the first front would then undo that.
Merely to stop sending is worse than before: the copy at a frozen server stays in doubt, the key's next write at the same front goes ahead, and the thaw undoes it. So the front calls the write off, which the last release's servers understand too.
It cannot if the id is the client's own, since the client may be repeating the write under it, and would be refused. Such a write is repeated while it is in doubt, which that id makes harmless. ffmpeg hangs up after every write, so a presigned one of its is completed as before.
At first only a write that a server had answered was given up. One that reached no server, or waited behind its client's earlier attempt, was sent when the outage ended, however late that was, and so could still bring a deleted key back.
Such a write is now dropped a second after its client has left. To drop it at once would lose the write of a program that hangs up early, whenever its first server is down. That second was a guess, though, and an SDK can repeat and delete within it. So such a write now gets one attempt, and loses it if that server is down. Only its wait for its turn still has the second.

**A refusal beside a running copy** used to be passed on, or turned into a 503 at once. The front now waits for the other copy, so the key's later writes wait too.

## Figures

These are three runs of `benchmarks/slow-machines`, in turn with `ef3e5266`, of 9 s each. 25 servers and four fronts shared an idle machine of 32 processors. No request failed, and no answer was wrong. No constant has been tuned.

| `live` at 200 MB/s, 2 ms apart; the worst class's p99, ms | healthy | three servers stall | of that, while the leader is not among them |
|---|---|---|---|
| `ef3e5266` | 119, 65, 130 | 340, 249, 256 | 326, 230, 241 |
| now, directly | 80, 76, 66 | 251, 295, 287 | 250, 260, 285 |
| now, through fronts | 187, 80, 97 | 266, 336, 250 | 120, 91, 171 |

Fronts hide stalling gateways. **They do not hide a stalling leader,** which hands over only after its first stall. Without fronts, the clients of other servers still had a p99 of 241 to 243 ms over the whole run.

| behind 1 Gbit/s | the worst class's p99, ms | bytes sent for each | the fronts' cores |
|---|---|---|---|
| `ef3e5266`, directly, 230 MB/s | 253, 264, 238 | 8.4 to 8.5 | |
| through fronts, 300 MB/s | 313, 203, 207 | 6.0 to 6.2 | 3.3 |
| through fronts, 370 MB/s | 369, 259, 352 | 6.0 to 6.1 | 4.0 |

That is 1.3 times the rate in two runs of three, where 1.6 was wanted. Of the requests, 12 to 15% passed their server by and 3% were hedged. Each such read is relayed, which may be most of the distance from 5.3 bytes. A front took 2.7 core-seconds for each GB that it relayed.
[Separate machines](../runs/one-set-through-failures.md#live) did worse through fronts than without.

The first runs were single, on five cores of a crowded machine.

| nine servers, 30 MB/s, two fronts; p99 in ms | worst of all | GET | PUT |
|---|---|---|---|
| `ef3e5266`, healthy | 160 | 52 | 148 |
| one server stalls, in one spell of four the leader | 264, or 165 without that spell | 173 | 264 |
| steered, healthy | 133 | 44 | 99 |
| one server stalls, never the leader | 130 | 39 | 99 |

| 25 servers behind links, on a starved machine | bytes sent for each | worst p99, ms |
|---|---|---|
| 200 Mbit/s, 25 MB/s, any server | 8.5 | 696 |
| the same, through four fronts that shared the servers' cores | 6.0 | 2,146 |
| 1 Gbit/s, 20 MB/s, through four fronts | 6.1 | 1,044 |

In the last run 2.6% of the requests were referred, 2.3% passed a server by, and 4.0% were hedged, of which one in seven won. So a server that is answering others now gets twice as long before a hedge. What that gains was not measured.
The rest of the distance from 5.3 bytes is not explained. A starved server may not have applied a write when its first reader comes, and then cannot refer it.

## Tests

The simulator's clients run the same race as the Rust client, while servers stall, crash, refuse writes by themselves and get them seconds late. It catches `LetRefusalWin`.
`tests/cluster/front/steering.rs` has real servers, and those of the last release. The black-box drill is `hedge_through_two_fronts`.
