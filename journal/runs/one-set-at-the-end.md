# One set of separate machines, at the round's end

## The questions

One machine has no links of its own, and no hosts that starve it. One set and its clients are the smallest cluster that answers these:

1. What rate of `live` does a set hold through fronts, through the steering client, and with neither? How does that compare with `ef3e5266` on the same machines?
2. Does a set carry 7,500 writes and 25,000 reads a second while its leader and four more servers are away? It has not been tried since admission changed.

## The machines

There were 25 voting servers and 25 clients, each a virtual machine of 4 cores, 2 ms apart, behind tunnels that use its cores. A client that used a front ran its own.
Each build and way in had a fresh cluster, which took the rates in rising order, for 12 s each after 6 s of warm-up. No answer was wrong.

## The first runs, at `f2a1a64e`

Each cell has the median and p99 of a PUT in ms, and then the percent that its host took from the median server. These are single runs. **None met all the limits,** since the p99 of 4 MiB segments was 264 ms or more in each.

| `live`, MB/s | `ef3e5266`, servers in turn | servers in turn | the steering client | fronts |
|---|---|---|---|---|
| 150 | 140; 416 (26) | 63; 250 (13) | 58; 191 (11) | 79; 234 (25) |
| 250 | 87; 322 (13) | 91; 313 (16) | 82; 279 (17) | 61; 158 (10) |
| 400 | 150; 360 (15) | 87; 305 (9) | 89; 253 (7) | 131; 424 (17) |
| 600 | 127; 506 (6) | 360; 2,310 (18) | 185; 578 (10) | 119; 262 (6) |
| 850 | 498; 4,719 (16), and 6 failed | 432; 2,163 (6) | 169; 750 (7) | 221; 541 (18) |

| `mix` at 7,500, five away for 20 s | failed | refused | slowest write | PUT | GET | taken from the median server; the worst |
|---|---|---|---|---|---|---|
| the steering client | 0 | 0 | 2,458 | 177; 791 | 63; 432 | 14; 46 |
| fronts | 0 | 0 | 1,483 | 164; 487 | 63; 249 | 12; 58 |

- **The hosts decide more than the rate does.** Fronts did better at 600 MB/s than at 400, when the hosts took a third as much.
- **A front on each client's machine is no worse than the steering client.**
- **Theft alone hardly lengthens batches here.** The median server's timers were 1.0 to 1.2 ms late at 150 and 250 MB/s, whatever its host took. They were 2 ms late at 400 to 600, and 3 to 4 at 850.
- **The leader can get the most segments,** since it is the promptest server. At 850 MB/s through fronts it sent 369 MB/s, and the median server 170. Every request waits for its messages.
- **With servers in turn, 600 MB/s went worse than with `ef3e5266`,** on worse hosts. Covers were of levels 3 to 5, where that build stayed at 2. Only runs in turn can say whether that is the build's fault.

## The last questions

3. Does the release's build do so in three runs of three, and do four sets at four times the load?
4. In turn with `ef3e5266`, are clients that take servers in turn any worse off? And what do SeaweedFS and the first working version hold on such machines?

## At `dfce10af`, in turn with the others

This was another cluster of that size, 3 ms apart, whose servers streamed 103 to 354 MB/s, and 284 in the median. The hosts took 2 to 19% from the median server, and 20 to 73% from the worst. No answer was wrong.

Each cell has three runs: the median of a PUT, its p99, and the worst p99 of any class, in ms. Only the bold runs met the limits.

| `live`, MB/s | `ef3e5266`, servers in turn | servers in turn | fronts |
|---|---|---|---|
| 100 | 67, 299, 541; 71, 346, 553; 103, 399, 565 | 40, 287, 496; 52, 193, 340; 63, 322, 453 | **39, 122, 225; 42, 128, 243; 46, 103, 160** |
| 300 | 84, 3,621, 3,637; 79, 324, 1,008; 80, 287, 479 | 64, 350, 635; 136, 479, 741; 83, 332, 541 | 71, 223, 360; 81, 239, 422; 71, 196, 301 |
| 600 | 194, 3,883, 3,883; 195, 700, 1,253; 504, 6,980, 6,980 | 212, 950, 1,475; 230, 700, 1,286; 165, 471, 606 | 83, 225, 440; 110, 266, 422; 82, 187, 272 |
| 850 | 432, 6,783, 6,783; 223, 700, 1,106; 362, 3,654, 4,047 | 520, 2,621, 3,162; 573, 1,901, 3,211; 379, 1,278, 1,950 | 141, 360, 614; 270, 819, 2,130; 212, 473, 705 |

Only `ef3e5266` failed requests: 16 in one run at 600, and 22 in one at 850. Fronts were never refused.

- **The factor of three is not shown,** since `ef3e5266` held no rate that we tried. But fronts at 600 MB/s had a shorter tail in every run than it had at 100.
- **With servers in turn the tail is shorter at the top, but the medians are longer.** At 850 MB/s a GET took 183 to 259 ms, against 92 to 150, and 12,000 to 18,000 attempts were refused, against 500 to 11,000.

| once each | MB/s | PUT: median; p99, ms |
|---|---|---|
| SeaweedFS 4.18 | 20 | 91; 348 |
| | 100 | 152; 520 |
| the first working version, `d21590e` | 50 | 532; 1,892 |
| | 100 | 1,212; 6,947, and 10 failed |

At 300 MB/s the clients of both were still behind when the script ended them. SeaweedFS had three synced copies, a volume server and an S3 gateway on each machine, and one master and filer. We did not tune it.

| `mix` at 7,500, five away for 20 s | failed | slowest write | PUT: median; p99 | the clients that lost under 30%: failed; slowest write; p99 |
|---|---|---|---|---|
| fronts | 5,008 | 16,450 | 158; 918 | 0; 1,589; 463 |
| `ef3e5266`, routed by key | 126 | 10,813 | 197; 3,588 | |
| fronts | 14,023 | 16,450 | 189; 12,255 | 0; 1,343; 457 |
| fronts | 13,455 | 16,056 | 154; 8,225 | 0; 1,524; 418 |

**No run met the target, and each failed at just one client of the 25.** Its host had taken over half of its time, and what was left did not carry the generator and a front. Once its requests took 2 s, the generator repeated them, and the front called off the first copies, which is more work again.
The other 24 clients had no failure, and the servers refused nothing. `ef3e5266`'s clients had no front to pay for. We would next give a front that is short of processors a way to refuse early, as a server has.
