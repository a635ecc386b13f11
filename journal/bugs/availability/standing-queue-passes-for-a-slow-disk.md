# A crowd's own queue passed for a slow disk, and every write was too late

**Found by** a model, in the simulator, while it looked for the cause of [a flaky test](../tests/crowds-shared-a-disk.md).

**How it showed.** Five servers have disks for about 90 values a second, and 600 clients give each attempt a second. After the disks had stalled for 3 s, 11 writes were acknowledged in the last 8 s, though the disks were busy throughout.

**Cause.** If a window is at its floor and writes are late all the same, their time is taken for the disks' own, and allowed for from then on. But the other gateways' writes, and the backlog of a stall, are in the same queues.
The trace showed that time rising from 11 ms to between 225 and 620. The windows then grew until a write took 2 s, and only a quicker write could have corrected it. So the servers stored, at full speed, what nobody was waiting for.

**Fix.** A write that ends after its client has left, and has taken over 750 ms, takes twice its bytes out of the window, whatever the pace says. The same 8 s then had 122 to 399 acknowledged, on twelve seeds. Also forgetting the disks' time at each such write gave 46 to 558, and was not kept.

**Cost.** Where disks really take that long, clients that leave narrow the window for patient ones too. The window still swings, so such a crowd gets under half of what the disks could take.

**What remains.** On 2 of 70 seeds, under an eighth of the disks' rate was still stored from 5 to 19 s after the stall. That has not been traced.

**Tests.** `a_crowd_is_served_again_soon_after_all_disks_have_stalled`. `a_bare_majority_on_one_core_serves_a_crowd_again_after_its_disks_have_stalled` does the same to real servers, but the old ones pass it too.
