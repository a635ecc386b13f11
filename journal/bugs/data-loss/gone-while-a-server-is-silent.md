# `lost` called values `gone` that an absent server might rebuild

**How it showed.** By reading. It was a known and accepted mistake, although the runbook's next step deletes such a value.

**Cause.** A silent server was assumed to hold at most the level in the pack's record. A gateway that meets stragglers sends further layers, and may still commit at the lower level.
A server that goes down before it prunes keeps them, up to a whole copy.

**Fix.** A pack that cannot be rebuilt is `unreachable` for as long as any server of its set is silent.

**Cost.** A machine that is dead for good must be replaced before a loss is called `gone`. It is reported and listed as `unreachable` meanwhile.

**Test.** `nothing_is_gone_while_a_server_is_silent`.
