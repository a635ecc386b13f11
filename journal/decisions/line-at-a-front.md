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

`benchmarks/front-limit` runs a front for a tenth of the time, beside eight ffmpegs.

## What is left

[Encoders need a port of their own](../bugs/availability/crowd-turns-encoders-away.md) to be safe from any crowd. Servers have the same code, but no line: that was not tried.
