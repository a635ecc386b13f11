# An election soon after a long inquiry took 11 s more

**Found by** a model, by reading, after the simulator had shown [one way into it](renewal-for-a-stalled-follower.md).

**How it showed.** The voters restart beside a hung disk, so their inquiries take 10 s. A faulty voter is still asking for help when their first leader falls. Nothing was served within 20 s.

**Cause.** The leader had interrupted that voter's inquiry, which so got priority over Raft. Priority lasted for twice the deadline and a deferral, 11 s, which is what another voter's inquiry may need if it has not waited at all.
But an inquiry that has waited before needs only one deadline more.

**Fix.** Priority also ends after one deadline, once the inquiry has waited for three in all. Another sound voter's began at most a deadline later, and has then had its two.
The old rule is the same sum for an inquiry that has only just earned its priority. No inquiry reports its findings any sooner, so safety is not touched.

We considered giving no priority to an inquiry that has its findings. But another voter's may lack them by a tick, and all sound voters must abstain for it to finish.

**Cost.** Such an election still takes 6 s. If a helper has itself restarted meanwhile, the others may have to earn priority again before its inquiry ends.

**Test.** `an_election_soon_after_a_long_inquiry_does_not_repeat_all_of_it`.
