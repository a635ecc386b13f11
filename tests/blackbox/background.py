"""Clients that keep working while a fault is staged."""

import contextlib
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def running(clients, stop):
    """Runs each function on a thread for the length of the block, then sets `stop`, and raises what any of them raised."""
    with ThreadPoolExecutor(len(clients)) as pool:
        jobs = [pool.submit(client) for client in clients]
        try:
            yield
        finally:
            stop.set()
    for job in jobs:
        job.result()
