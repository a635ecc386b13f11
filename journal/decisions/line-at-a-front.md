# A line at a front

## The problem

[A front collapsed](../bugs/availability/front-collapses.md) at 1.2 times its peak, since nothing bounded the work that it began. Its encoders then failed, since the kernel's queue was full.

All runs have five servers, and a front with a tenth of a core. Clients send signed PUTs and GETs of 64 KB in an open loop, with 2 s for an attempt and repeats for 8 s. The peak is measured with 32 connections before each run.
The machine was shared and busy, so the peak varied from 270 to 720 a second. Each figure is from one run, unless it says otherwise. HTTPS was not measured.

## Options

| option | served at 1.2 times the peak | at twice | eight ffmpegs beside it |
|---|---|---|---|
| none | 0 | 0 | 7 fail at 1.2 times |
| `SlowDown` after a second, as a tester tried | a collapse | | |
| one accept for each turn of the runtime, as a tester tried | 78 and 98% | 77 and 93% | 5 fail at 1.2 times |
| accept all, and keep all but encoders in a line (a build for tests) | 45, 64 and 73% | | |
| **the line, and the kernel's queue too unless there are encoders** | 112%, and 99% with encoders | 104%, and 73% with encoders | none fails at 1.2 times, or after a pause; 5 fail at twice |
| the same, and other requests wait while the kernel's queue is over 250 ms long (a build for tests) | | 0 at 3 and 3.5 times, with encoders | 1 fails at 3.5 times |

Over 100% means that the peak was measured in a busier moment, or that more connections make a turn cheaper.

## What was wrong

The first guess was that accepting a connection, looking at it and closing it would cost next to nothing. It costs about 24 µs, a seventh of a served request, and each request that fails comes four times.
So a tenth of a core can turn away about 4,000 a second if it does nothing else. Twice its peak brings about 5,000. Only a full queue in the kernel is free, and that cannot tell an encoder from the rest.

The last option spends all the time on that, for the encoders' sake. It served nobody else, and still lost a stream, so it was left out. It is [a patch](../patches/others-give-way-to-encoders.patch).

## The choice

The line, in `transport/line.rs`. Sixteen connections begin after a prompt turn, and one after a slow one. Once the line is long the newest goes first, or a client that does not keep its connections would always begin just as it gives up.
While the port has had an encoder's write within a minute, all connections are accepted at once, so that the kernel's queue has room. Otherwise only a few are for each turn.

## With a port for encoders

`benchmarks/front-limit` lets a front run for a tenth of the time, beside eight ffmpegs on [their own port](../bugs/availability/crowd-turns-encoders-away.md). These are single runs, with everything on three cores of a very busy machine.

| case | peak a second | served, of the peak | well after | lost segments |
|---|---|---|---|---|
| twice the peak | 916 | 183% | 5 s | 0 of 408 |
| a pause of 4 s | 690 | | 3 s | 0 |
| HTTPS, twice | 588 | 70% | 12 s | 0 |
| HTTPS, twice | 776 | 109% | 9 s | 0 |
| HTTPS, 1.2 times | 700 | 108% | 7 s | 0 |
| twice, with the encoders on the crowd's port | 1,128 | 40% | 16 s | 73 |

The first three took the peak with 32 clients. Those mostly wait for the front's next share of time, so that peak is too low, and the overload milder than it says. The rest have 256.
So the port ends the losses, but "90% in three runs of three" is not shown.

## At servers

Servers now have the line too. With a tenth of a core, and three times the peak of 32 clients, a server served 401 and 355 requests a second with it, and 221 and 172 without. Those were alternate runs of a tester's script, and the build with the line also had the [permits](permits.md).

At first the line could hold as many connections again as the limit, which a server's share of descriptors does not allow for. A stranger's flood then stopped a server with "Too many open files", in one of two runs of `a_stranger_who_fills_a_server_with_waiting_reads_displaces_only_its_own`. Waiting and open connections now share the limit, but for a 32nd of it. The figures here are from before that.
A model that read this change found that a full line whose clients had all left was emptied without the port's noticing, so that it never accepted again. The shorter line made that likely. `a_full_line_whose_clients_have_all_left_lets_the_port_accept_again` shows it.

At twice the peak of 256 clients, `front-limit --server` gave 14% without the line, and 27% and 24% with it, and the server was not well after 20 s. The clients were starved too in those runs: their failures came in bursts of three times the offered rate. It needs an idle machine, and until then counts as [a collapse](../bugs/data-loss/overload-is-noticed-late.md).

## A short queue in the kernel

**It was taken out again, and is [a patch](../patches/short-kernel-queue.patch).** A model that tested it found that it loses writes. With any round trip, a full queue drops a handshake's last packet, and the request behind it. The client gives up, and its kernel delivers the request later, as a fresh one. That undid 5 to 61 of 150 later puts. By reading, a full queue of 4,096 can do the same.

On quiet cores, at twice the peak, a front served 8%, and 2% with HTTPS, and was not well 20 s later. The kernel's queue of 4,096 was full, and is served in its own order. So each connection had waited about as long as its client's 2 s.

With the patch, a queue in which connections have waited 250 ms, for 250 ms, is cut to 64 until the port has been prompt for a second. The kernel then drops the others' SYNs, which costs nothing, and those that get in are fresh. A pause leaves it long, and so do encoders on that port.

**Much of that collapse was the benchmark's,** which we saw only afterwards. Its sleeps gave the front between 8 and 27% of a core, and with the larger shares the crowd ran out of sockets. It now charges what was used. It also takes the peak with 32 and with 256 clients, once they have connected.

Each run below had four quiet cores, and eight ffmpegs on their own port. A cell has the percent of the peak that was served, and the seconds after which all was well. No run lost a segment.

| a tenth of a core; the peak is 640 to 780, or 470 to 530 with HTTPS | the long queue | the short one |
|---|---|---|
| 1.2 times the peak | 100, 7 | 102, 7; 110, 5; 90, 8 |
| twice | 92, 11 | 110, 9; 99, 10; 102, 10 |
| twice, with HTTPS | 115, 9 | 92, 10; 110, 9; 102, 9 |
| a pause of 4 s | 15 | 8; 9; 7 |

| a twentieth; the peak is 290 to 390 | the long queue | the short one |
|---|---|---|
| twice | 96, 12; 93, 16 | 102, 8; 119, 8 |
| three times | 66, 20 | 82, 14 |
| four times | 88, 14 | 99, 11 |

Without it a front serves 90% up to twice its peak, but can take 16 s to be well. With it, three runs of three serve 90% and are well within 10 s, with nothing to spare. They cannot be well much sooner, since the flood's last requests go on trying for 8 to 10 s. The short queue mostly shortens the recovery.
Over 100% means that the peak was taken too low, or that a busier front does more in a turn.
