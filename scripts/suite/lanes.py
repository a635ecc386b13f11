"""When each test with real servers runs, and on which cores.

Most share one queue. A quarter of a large machine is kept out of it, for the tests that judge how
soon servers answer.
"""

import enum
from collections.abc import Sequence

from binaries import Test

QUIET_CORES = 8
# A test that runs the last release's program has this in its name, or in its module's.
NEEDS_PREVIOUS = "last_release"


class Lane(enum.Enum):
    QUEUE = "queue"
    # They judge how soon the servers answer.
    PROMPT = "prompt"
    # They wait for the build of the last release.
    PREVIOUS = "upgrades"
    # They time real syncs or writes, which any other test on the same disk would hold up. They run
    # one at a time.
    LAST = "last"


PREFIXES = {
    Lane.LAST: ("exhaustion::fairness::on_a_real_disk_", "faults::failover::", "overload::"),
    Lane.PROMPT: (
        "examples::",
        "recovery::faulty_minorities::",
        "recovery::stuck_leaders::",
        "slow_clients::stalled_",
    ),
}


def divide(cores: Sequence[int]) -> tuple[Sequence[int], Sequence[int]]:
    """The cores of the queue, and the quiet ones. A small machine gives them all to each in turn."""
    if len(cores) < 3 * QUIET_CORES:
        return cores, cores
    return cores[:-QUIET_CORES], cores[-QUIET_CORES:]


def lane_of(test: Test) -> Lane:
    for lane, prefixes in PREFIXES.items():
        if test.name.startswith(prefixes):
            return lane
    return Lane.PREVIOUS if NEEDS_PREVIOUS in test.name else Lane.QUEUE
