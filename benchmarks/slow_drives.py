"""Builds slow-drives.c, and reads what it has counted."""

import contextlib
import struct
import tempfile
from collections import Counter
from collections.abc import Iterator

from launcher import HERE, Cluster, run

COUNTS = "seeks", "read_bytes", "written_bytes", "syncs", "busy_ns"


@contextlib.contextmanager
def library() -> Iterator[str]:
    """It is not put with the data, because /dev/shm is often mounted so that nothing on it can be executed."""
    with tempfile.TemporaryDirectory() as scratch:
        run("cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", f"{scratch}/slow-drives.so", HERE / "slow-drives.c")
        yield f"{scratch}/slow-drives.so"


def counts(cluster: Cluster) -> Counter[str]:
    """The totals of all drives."""
    totals: Counter[str] = Counter()
    for file in cluster.dir.glob("node-*.drives/*.counts"):
        numbers = struct.unpack_from(f"{len(COUNTS)}l", file.read_bytes().ljust(64, b"\0"))
        totals.update(dict(zip(COUNTS, numbers, strict=True)))
    return totals
