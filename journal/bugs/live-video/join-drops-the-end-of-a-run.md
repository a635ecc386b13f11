# `join` dropped the end of a run, and a backlog that two encoders had stored

A model, as a tester, found both after outages of 20 s and more.

| how it showed | cause | fix |
|---|---|---|
| With a restart in the outage, the first run's last 2 to 7 s were left out. | All the versions that had been read were applied before one step, and a new run's dropped the last one's. | A new run's version waits until a step has found nothing more in the last. |
| With two encoders, up to 17 s were left out at a change of input. | "New" meant stored after the last piece shown. The other encoder's front had stored its backlog sooner. | If either input's version is late, dates say what is new. Each clock's offset is the least delay of its run's versions. |
| DASH did not say so. | It reported a hole only within one run. | It also does if the last period lacks a listed segment, or the new one has left out its input's beginning. |
| A manifest's input counted as stuck in a backlog. | Its newest segment had passed the one before, and was taken for an earlier run's. | It must be older than the two before. |
| An intro that opens each run was left out from the second on. | Its put was old, and had no discontinuity before it. | Old files that open a run, up to a discontinuity, are taken. |

**Cost.** A restart takes one more step. Without dates, or if `join` starts within the backlog, a change of input still goes by positions, and reports what it leaves out.

**Tests.** `so_it_is_if_the_next_run_has_been_listed_by_then`, `a_change_to_an_encoder_whose_backlog_came_sooner_leaves_nothing_out` and `an_intro_that_opens_each_run_is_shown_each_time`.
