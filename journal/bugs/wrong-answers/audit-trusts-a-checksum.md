# An audit could overwrite right shares from wrong bytes

**Found by** a model that played every scenario of the simulator on new seeds: `a_choice_of_shares_that_matches_the_checksum_by_chance_is_not_served_or_written` failed its run `9:1021`.

**How it showed.** A reader had rightly blamed one server for a miscoded share. That server audited the pack, blamed sound servers too, and all replaced their shares from wrong bytes. Every server then said that it was up.

**Cause.** An audit codes the pack afresh, and overwrites each share that differs. Bytes that come from a search are judged by the values' hashes. But the audit's first read was checked only against the pack's checksum of 32 bits.
In that run the auditor counted as slow, and its first read had a miscoded share of parity in it. The scenario forges errors that keep the checksum; by chance, one miscoding in four billion does.

**Fix.** The first read is judged by the hashes too. If they contradict it, the audit searches, and overwrites nothing while it lacks shares. If there is no leader to give the hashes, the checksum still decides, as it does for a client's read.

**Cost.** Two queries and one hash of the pack for each audit. Without a leader, an audit waits 2 s longer.

**Test.** `a_miscoded_share_that_keeps_the_checksum_does_not_have_the_right_ones_replaced`. Four of its five runs fail without the fix.
