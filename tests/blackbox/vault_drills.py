"""Versions, locks and quotas under the faults that need root."""

import vault
from drill import PLANS, READ_S, Drill, plan


def _beside(drill: Drill, name: str) -> None:
    with vault.keeping(drill.target, drill.directory, drill.random.randrange(1 << 30)):
        PLANS[name].stage(drill)
        drill.heal()
    vault.read_back(drill.target, drill.directory, drill.target.endpoints, 4 * READ_S)


@plan()
def lock_beside_wrong_clocks(drill: Drill) -> None:
    """Most retentions last a day, so they have ended by the clocks that are 40 days ahead."""
    _beside(drill, "set_clocks_wrong")


@plan(has_own_disks=True, tuning={"merge_after_ms": 1000})
def lock_and_cut_the_power(drill: Drill) -> None:
    _beside(drill, "cut_the_power")
