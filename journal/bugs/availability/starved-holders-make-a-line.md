# Starved holders make writes wait in line

**How it showed.** In the simulator three of nine disks take 300 ms, and others every second. One gateway gets 300 writes a second. Their p99 is 3.6 s, and a fifth are refused. If no turn lasted until its cover, it would be 1.2 s, and a twentieth.

**Cause.** Covers of over 500 ms make a gateway hold each write's turn until its cover, which it must if all disks are overloaded. Here that only narrows its window.

**Found by** a model, in the simulator.

**Fix.** A turn always lasts until its cover, and half of that time counts, or the majority's if that is more. The links' window is freed at the majority. That is one of [the rules that we had tried](../../decisions/late-covers.md), and it needs no memory of late covers.

**Cost.** On disks that are all too slow, a cover may take 500 ms before the window falls. [The decision](../../decisions/permits.md) has the figures.

**Test.** `no_line_forms_for_a_few_holders_that_are_slow_by_turns`.
