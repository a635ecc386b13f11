# A follower on a slow link kept a sound one from catching up

**Found by** a model, as a tester, on real servers. It is fixed.

**How it showed.** One follower of five was catching up over 6 Mbit/s. Another returned, lacking records of 1 MB, and served nothing for 27 to 29 s. If a third died meanwhile, no write succeeded for up to 28 s.

**Cause.** All followers shared one ration. Each flight to the slow one was taken for a measure of the leader's link, and a part of a large record left only when nothing was in flight to anybody.

**Fix.** Each follower has [a window of its own](../../decisions/catching-up-in-time.md#a-window-for-each-follower), and no follower is judged to be slow. The same runs were served after 3.6 to 4.0 s, six of six. With the slow follower dead, the tester had measured 3.3 to 3.8 s.

**Cost.** On a slow link of the leader's, followers that a quorum does not need still take a little of it. Level 12 has no parts, so its large records still leave one after another, the quickest follower's first.

**Test.** `a_follower_on_a_slow_link_does_not_hold_back_the_one_that_a_majority_needs`, which took 15 s with the shared ration, and allows 10.
