"""The device under a directory: what it has been given, and what it can take."""

import os
import tempfile
import time
from pathlib import Path

from launcher import run

STEP_MIB, SUSTAINED_S = 256, 4


def counters(directory: Path) -> Path:
    number = directory.stat().st_dev
    return Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")


def exists(directory: Path) -> bool:
    """False for tmpfs."""
    return counters(directory).exists()


def written_bytes(directory: Path) -> int:
    """By all programs, since the machine started."""
    return 512 * int(counters(directory).read_text().split()[6]) if exists(directory) else 0


def sustained_mb_per_s(directory: Path) -> float:
    """One writer's direct, synced writes of fresh blocks. A virtual disk may slow down after some GB, so call this just after a load."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        began, mib = time.monotonic(), 0
        while time.monotonic() < began + SUSTAINED_S:
            run("dd", "if=/dev/zero", f"of={file.name}", "bs=16M", f"seek={mib // 16}", f"count={STEP_MIB // 16}", "oflag=direct,dsync")
            mib += STEP_MIB
        return (mib << 20) / 1e6 / (time.monotonic() - began)
