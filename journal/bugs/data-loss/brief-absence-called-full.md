# A brief absence beside a full minority was called a full cluster

**How it showed.** On a starved machine, `a_minority_with_no_space_at_all_holds_nobody_up_and_catches_up_later` once got `507`, with the advice to delete objects. Two of five servers were full, and a third, with room to spare, had been silent for about a second. Clients do not repeat a `507`.

**Cause.** A gateway answered `507` as soon as the servers that were full and those that seemed down were more than F together. One late ping was enough.

**Fix.** While at most F are full, a server that has just stopped serving gets three quarters of `request_timeout_ms` to return, and writes wait for it. If it stays away, they get `507` as before, since room on the full servers would let them go on.

**Cost.** In those 6 s the refusal comes later. A server that keeps coming and going can turn it into `503`. A gateway that has just started does not wait for a server that it has never heard.

**Tests.** `a_brief_absence_beside_a_full_minority_is_not_called_a_full_cluster` and `a_lasting_absence_beside_a_full_minority_is`.
