"""The least processor time that `live` can cost on this machine, from the cost of each thing done to a byte."""

import hashlib
import os
import socket
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import device
from launcher import LOOPBACK, run

# A share of a mean segment.
PIECE = os.urandom(48 << 10)
# For each byte of a segment, on 25 servers (FIGURES.md#what-a-run-costs).
STORED, BETWEEN_SERVERS, WITH_CLIENTS = 2.08, 2.0 + 2.93, 1 + 3.05
BURST = 1.75


def cpu_s_per_gb(step: Callable[[], object], steps: int = 10_000) -> float:
    began = time.process_time()
    for _ in range(steps):
        step()
    return (time.process_time() - began) / (steps * len(PIECE) / 1e9)


def tcp() -> float:
    """Sending and receiving together."""
    with socket.create_server((LOOPBACK, 0)) as listener, socket.create_connection(listener.getsockname()) as sender:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with listener.accept()[0] as receiver:
            buffer = bytearray(len(PIECE))
            return cpu_s_per_gb(lambda: receiver.recv_into(buffer, sender.send(PIECE), socket.MSG_WAITALL))


def cipher() -> float:
    """An old OpenSSL lacks the vector instructions that the servers use, and would give four times their cost."""
    if [*map(int, run("openssl", "version").split()[1].split(".")[:2])] < [3, 1]:
        print("the roofline leaves out the cipher, since openssl is older than 3.1", file=sys.stderr)
        return 0
    output = run(*f"openssl speed -mr -seconds 1 -bytes {len(PIECE)} -evp aes-128-gcm".split())
    return 1e9 / float(output.strip().rsplit(":", 1)[1])


def measure(tmpfs: Path, disk: Path) -> dict[str, float]:
    """Every buffer here stays in the processor's cache, and there are no small messages, so no server can do as well."""
    with tempfile.TemporaryFile(dir=tmpfs, buffering=0) as file:
        parts = {
            "tcp_s_per_gb": tcp() * (BETWEEN_SERVERS + WITH_CLIENTS / 2),
            "cipher_s_per_gb": cipher() * 2 * BETWEEN_SERVERS,
            "md5_s_per_gb": cpu_s_per_gb(lambda: hashlib.md5(PIECE)),
            "files_s_per_gb": cpu_s_per_gb(lambda: file.write(PIECE)) * STORED,
        }
    return {"cpu_s_per_gb": sum(parts.values()), **parts, "disk_holds_mb_per_s": device.sustained_mb_per_s(disk) / STORED / BURST}
