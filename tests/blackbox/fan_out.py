"""Large values written while F servers are away, when the rest get them by fan-out; and their reading back.

The writing goes on until the holders are struck, so that some acknowledgements are only just out.
"""

import contextlib
import random
import threading
import time
from functools import partial

import background
from readback import Reader, live_entries
from recorder import note

PREFIX = "lent/"
PAUSE_S = 0.8


@contextlib.contextmanager
def writing(target, directory, endpoints):
    """Through each of `endpoints`, for the length of the block. Notes how many packs each says that it sent by fan-out."""
    reader, stop = Reader(target, directory, "fan_out", endpoints, 0), threading.Event()

    def write(endpoint):
        def fanned_out():
            return sum(target.metric(endpoint, "fan_out_packs_total").values())

        before = most = fanned_out()
        with reader.open() as recorder:
            while not stop.wait(random.uniform(0, 2 * PAUSE_S)):
                recorder.put(endpoint, PREFIX + recorder.new_value(), random.randint(400_000, 4_000_000))
                most = max(most, fanned_out())
        note(directory, "fanned_out", endpoint=endpoint, packs=int(most - before))

    with background.running([partial(write, endpoint) for endpoint in endpoints], stop):
        yield


def read_back(target, directory, endpoints, seconds=40):
    """Only once F of the F+1 holders are gone."""
    note(directory, "holders-lost")
    reader = Reader(target, directory, f"probe-fanned-out-{time.monotonic_ns()}", endpoints, seconds)
    reader.values([e for e in live_entries(reader.log(reader.meta["first"])) if e.get("key", "").startswith(PREFIX)])
