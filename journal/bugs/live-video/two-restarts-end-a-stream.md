# A stream ended if both encoders restarted during one outage

**Found by** a generated test of encoders that restart in turns.

**How it showed.** One encoder or the other had always run. But when the backlogs came, an end was published, and players stopped.

**Cause.** An input that had ended or fallen silent had gone, although its restart was still in its front's spool.

**Fix.** An input whose playlist comes over two target durations after its last may have a backlog, for ten times its delay. Meanwhile an end is published at once only if all inputs have ended at the same segment. Any other is ignored, and offered again if no input goes on.

**Cost.** Such an end comes 1.5 target durations and 2 s later. A backlog that is sent at under 1.1 times the stream's own rate outlasts the rule.

**Test.** “a stream goes on although both encoders have restarted during one outage” (since removed or renamed), `an_end_waits_for_a_while_after_an_outage_unless_all_inputs_agree_on_it` and “a playlist stays whole while its encoders restart in turns” (since removed or renamed).
