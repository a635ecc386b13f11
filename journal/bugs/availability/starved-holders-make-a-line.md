# Starved holders make writes wait in line

**How it showed.** In the simulator three of nine disks take 300 ms, and others every second. One gateway gets 300 writes a second. Their p99 is 3.6 s, and a fifth are refused. If no turn lasted until its cover, it would be 1.2 s, and a twentieth.

**Cause.** Covers of over 500 ms make a gateway hold each write's turn until its cover, which it must if all disks are overloaded. Here that only narrows its window.

**No fix yet.** [Four other rules](../../decisions/late-covers.md) each did worse on slow disks.

**Its test** is `no_line_forms_for_a_few_holders_that_are_slow_by_turns`, as an expected failure.
