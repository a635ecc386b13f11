# A comparison counted a silent voter, and one copy made a tie

**Found by** a model that tested the core. It saw the first, and read the second.

**How it showed.** With one voter of three down, `index_comparisons_total` rose, from which an operator would conclude that all agree.
And among five voters, one that differed, one that was down and one fresh copy made all requests wait, although three were sound.

**Cause.** A pass counted once a majority had agreed on each slice. And [a digest needed a majority of the witnesses](../data-loss/copy-outvotes-a-sound-voter.md), where it had two of four.

**Fix.** A pass counts only if every voter has answered for each slice. While all run, a slice that one has missed is asked for up to three more times, or a long pass would never count.
From level 13, a majority of the voters also prevails if it has more witnesses than the other side, at least two, and those and the silent voters are more than F. It could then be wrong only beyond the fault bound. An older voter would not halt on that evidence, so it waits for the level.

**What it does not cover.** If all three sound voters have one witness, nothing tells them from one error that was copied twice, and requests wait for the absent voter.

**Tests.** `no_comparison_is_counted_while_a_voter_answers_nothing`, `three_sound_voters_of_five_go_on_although_one_of_them_is_a_fresh_copy` and `no_errors_within_the_bound_outvote_a_sound_voter_while_others_are_silent`.
