# One set of separate machines, through failures and beside slow ones

## The questions

One machine has shown that a return is quiet, that new values stay in memory, and that fronts steer around stalling servers. It cannot carry a set's full load, and its slow servers are made so by hand. So:

1. Does one set store 7,500 values of 64 KB a second and read 25,000, an eighth of them old, while the leader and four more are away for 20 s? If not, which resource ends first?
2. How much `live` do machines hold that their hosts really starve, through fronts and without, beside `ef3e5266` on the same machines?

The smallest cluster that answers them is one set: 25 servers and 10 clients, of four cores each.

## The machines

They were virtual, 2 ms apart, with 16 GB each. **Their hosts starved many of them.** In each run the median server lost 0.4 to 0.9 of its four cores, and the worst three 1.6 to 2.6. The worst client lost 1.2 to 2.4. No machine was exchanged.
Every figure is a single run, and no answer was wrong. Six runs measured nothing, since our script formatted an old cluster again or started its clients late.

## Through failures

The load was `mix --rate 7600 --old-reads 0.125 --attempt-timeout 2 --patience 8` for 90 s. The leader and four more were killed after 45 s, and started 20 s later.
Build A had the budget for repeats, steering, paced repair, the parity rows and the longer memory. B added stalling servers that step aside, and excused up to 500 ms of the wait for the leader. Neither interleaved its packs.

| | stored a second: before; away; after | median PUT while away, ms | failed: before; from the kill on |
|---|---|---|---|
| `ef3e5266`, routed by key | 7,453; 3,354; 5,120 | 5,685 | 3,001; 121,656 |
| A | 7,607; 2,857; 7,611 | 8,028 | 0; 90,969 |
| A, with `queue_delay_ms` at 750 | 7,498; 4,531; 8,234 | 2,514 | 106; 43,747 |
| B | 7,419; 5,785; 6,300 | 585 | 678; 93,530 |
| B, with `memory_bytes` at 8 GiB | 7,417; 7,091; 7,517 | 569 | 791; 25,661 |
| the same, excusing nothing | 7,516; 6,077; 7,900 | 548 | 32; 24,552 |
| A, through a front on each client | 6,880; 1,736; 4,329 | 5,996 | 22,403; 217,029 |
| B with 8 GiB, likewise | 6,479; 4,097; 5,320 | 5,914 | 34,520; 203,997 |

**No run met the target.** What ended first changed from run to run:

1. **In A it was no resource.** Links carried 120 MB/s of over 200, and two cores of four were idle. The lead had gone to a starved server, and stayed, so a record took 180 ms in place of 40. With a cover of 100 ms, every write was then later than 250 ms.
   Each gateway's limit fell to its floor of 4 MiB, which is some 50 writes, and it refused 300 of 490 a second. Refusing made nothing quicker.
2. **With a longer `queue_delay_ms` it was the starved holders.** Five were down and about six starved, and a cover needs 18. It took 430 ms.
3. **Memory is dropped when it is needed.** A gateway kept 467 MB of values before the kill. Then its process passed 7/8 of `memory_bytes`, and dropping values did not make it smaller. It ended with 80 MB of them, in a process of 940 MB, on a machine with 14 GB free.
   With 8 GiB, a holder served 6 MB/s of shares in place of 22. The default now keeps at least 384 MiB; that has not run on these machines.
4. **In the best run it was the starved gateways.** Sound ones stored up to 500 writes a second and refused none. Starved ones stored 110 to 200, and refused 400 of the keys that were routed to them.
5. **A front on a client of four cores is one more starved machine.** Those clients worked on 2.5 to 3 cores and lost the rest to their hosts, and the runs fell behind before the kill. They show nothing about steering.

Two to seven servers measured their links at 160 to 290 MB/s, and paced themselves. They were among the starved.

## `live`

| 20 s; median and p99 in ms | PUT | GET | 4 MiB PUT | 4 MiB GET |
|---|---|---|---|---|
| 60 MB/s, `ef3e5266` | 57; 183 | 21; 138 | 100; 336 | 75; 289 |
| B | 63; 193 | 25; 136 | 115; 239 | 82; 293 |
| B, through all ten fronts | 80; 272 | 35; 175 | 189; 573 | 92; 348 |
| 150 MB/s, `ef3e5266` | 97; 395 | 41; 237 | 161; 659 | 90; 573 |
| A | 118; 399 | 44; 276 | 194; 590 | 156; 522 |
| A, through all ten fronts | 101; 512 | 39; 360 | 204; 954 | 114; 877 |

No build held even 60 MB/s. In the runs of A and B the median server lost 0.6 to 0.9 cores, and in those of `ef3e5266` 0.4 to 0.5. **Fronts made the tail longer,** since they were starved as often as the servers, and nothing hedges a front.

## What to try next

- Let written values use the machine's free memory by default, and judge that by what is held, not by the size of the process.
- Pass a starved gateway's packs to a peer ([since built](../decisions/useful-refusals.md)), and let clients that route by key leave a server that refuses them.
- Give fronts machines with cores to spare, and let a client hedge between two fronts.
