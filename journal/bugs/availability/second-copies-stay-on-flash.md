# Second copies of shares stayed on flash

**Fixed.** It wasted disk until the next restart, and lost nothing.

**How it showed.** One seed of the simulator with `--drives` ended with "server 1 holds 3433 bytes, and its floor is 1810". Sixteen packs had a share both on flash and on a drive, and `status` counted no copies.

**The cause.** A drive had been away, and its shares had been repaired onto flash. The server restarted with the drive back, while there was no leader.
It knew at once that the drive's stamp fitted the history, and so judged the copies. But the stamp of `shares/` was still in doubt, so the copies on flash had to stay, and the packs left the queue.
When that doubt ends, the shares are reviewed only if the planner has passed over one, and it had nothing to prune.

**The fix.** A copy that stays on flash because of a doubt counts as passed over too. The seed then passed.

**No test shows it.** The simulator's defaults have changed since, and with them the seed's course. Four scripted versions of the story passed without the fix,
probably since the planner had something to pass over in each. Random runs with drives still check every server's floor.
