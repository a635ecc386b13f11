"""A drill of quorums that change faster than elections and notices end."""

import time

from drill import Drill, plan

ROUNDS = 40
SPELLS_S = [0.1, 0.3, 0.7, 0.9, 1.2, 1.6, 2.5]
"""On both sides of each time in the documents' account of a quorum."""


@plan(nodes=3)
def pass_a_bare_majority_around(drill: Drill) -> None:
    """F voters are frozen, killed or cut off for a moment, and mostly F others the instant that those are back."""
    cluster = drill.cluster
    victims: list[int] = []
    for _ in range(ROUNDS):
        victims = drill.random.sample(drill.others(victims), drill.tolerated)
        harm, cure = drill.random.choice([("pause", "resume"), ("kill", "restart"), ("cut", "mend")])
        cluster.drop_packets(victims, drill.others(victims)) if harm == "cut" else drill.do(harm, victims)
        time.sleep(drill.random.choice(SPELLS_S))
        if drill.random.random() < 0.5:
            drill.felt("writes by a bare majority", len(drill.store(4, 70_000, drill.others(victims))))
        if drill.random.random() < 0.2:
            drill.demand_service("quorums that kept changing", drill.others(victims))
        cluster.mend_links() if harm == "cut" else drill.do(cure, victims)
        time.sleep(drill.random.choice([0, 0, 0.3, 1.5]))
