"""Drills of what is promised about time: dates while the clocks are in doubt, and how long a repeat is recognised.

Both act once the load has ended and the log has been read, outside the record.
"""

import asyncio
import re
import time
from collections.abc import Callable, Iterator

from client import Answer, Client
from drill import Drill, plan
from recorder import LOG, read_meta
from time_checks import timestamp

FAST_S = 12 * 60
RIGHT_WITHIN_S = 2
KEPT_S = 600
FLOOD = 1_050_000
"""More than the newest million, which are remembered however old they are."""
CONNECTIONS = 600
DATES = re.compile(r'(?:<(?:LastModified|Initiated|CreationDate)>|"time": ?")([^<"]+)')


@plan(nodes=3)
def write_while_the_time_is_in_doubt(drill: Drill) -> Callable[[], None]:
    """F clocks are fast, with and without the leader's, and F other servers are dead. No date may lie ahead, then or later."""

    def stage() -> None:
        for has_leader in (True, False):
            leader = drill.await_leader()
            others = drill.others([leader])
            dead, fast = others[: drill.tolerated], [*[leader] * has_leader, *others[drill.tolerated :]][: drill.tolerated]
            drill.do("kill", dead)
            for server in fast:
                drill.cluster.shift_clock(server, FAST_S)
            # Otherwise the last readings of the dead would outvote the fast clocks.
            drill.do("kill", drill.others(dead))
            drill.do("restart", drill.others(dead))
            time.sleep(5)
            buckets = [f"/doubt-{leader}-{server}-{int(has_leader)}" for server in drill.others(dead)]
            for server, bucket in zip(drill.others(dead), buckets, strict=True):
                _write_each_kind(drill, server, bucket)
            _look_at_dates(drill, drill.others(dead), buckets)
            drill.felt("lines in doubt", drill.call(fast, "GET", LOG, query={"bucket": buckets[0][1:]}).body.count(b'"earliest"'))
            for server in fast:
                drill.cluster.shift_clock(server, 0)
            drill.heal()
            _look_at_dates(drill, drill.everyone, buckets)

    return stage


def _write_each_kind(drill: Drill, server: int, bucket: str) -> None:
    answers = [
        drill.call([server], "PUT", bucket),
        drill.call([server], "PUT", f"{bucket}/put", body=b"value"),
        drill.call([server], "PUT", f"{bucket}/copy", headers={"x-amz-copy-source": f"{bucket}/put"}),
        drill.call([server], "POST", f"{bucket}/upload", query={"uploads": ""}),
    ]
    for answer in answers:
        _expect_past(drill, f"a write to {bucket}", answer)


def _look_at_dates(drill: Drill, servers: list[int], buckets: list[str]) -> None:
    for server in servers:
        for bucket in buckets:
            reads = [("/", {}), (f"{bucket}/put", {}), (f"{bucket}/copy", {}), (LOG, {"bucket": bucket[1:]})]
            for path, query in reads + [(bucket, query) for query in ({}, {"versions": ""}, {"uploads": ""})]:
                shown = _expect_past(drill, f"{path} {query} at {server}", drill.call([server], "GET", path, query=query))
                drill.felt(f"dates in {'/'.join(query) or path.removeprefix(bucket) or 'listings'}", shown)


def _expect_past(drill: Drill, case: str, answer: Answer) -> int:
    drill.saw("requests while the time is in doubt", case, answer.status, 200)
    dates = DATES.findall(answer.body.decode()) + list(filter(None, [answer.headers.get("last-modified")]))
    for date in dates:
        drill.saw("dates that have passed", [case, date], timestamp(date) <= time.time() + RIGHT_WITHIN_S, True)
    return len(dates)


@plan(nodes=3)
def repeat_after_a_million_appends(drill: Drill) -> Callable[[], None]:
    """Over a million other keys, a fast clock and a crash of all come between an append and its repeat."""

    def append(servers: list[int], value: bytes) -> Answer:
        answer: Answer = drill.call(servers, "POST", LOG, headers={"idempotency-key": read_meta(drill.directory)["bucket"]}, body=value)
        return answer

    def stage() -> None:
        began, first = time.monotonic(), append(drill.everyone, b"value")
        drill.cluster.shift_clock(drill.await_leader(), FAST_S)
        drill.felt("floods that outnumber the newest million", asyncio.run(_flood(drill, began + KEPT_S - 120)) > 1_000_000)
        drill.kill_all()
        drill.heal()
        for server in drill.everyone:
            repeat = append([server], b"value")
            drill.saw("repeats", server, [repeat.status, repeat.body.decode()], [200, first.body.decode()])
        drill.saw("repeats", "with another value", append(drill.everyone, b"other").status, 409)
        drill.felt("repeats within ten minutes", time.monotonic() < began + KEPT_S)

    return stage


async def _flood(drill: Drill, deadline: float) -> int:
    """Returns how many appends were acknowledged. One signature serves for all, since it need not cover the key."""

    async def send(endpoint: str, numbers: Iterator[int]) -> int:
        headers = client.sign(endpoint, "POST", LOG, "", {"content-length": "1"}, b"x")
        head = "".join([f"POST {LOG} HTTP/1.1\r\n", *(f"{name}: {text}\r\n" for name, text in headers.items())]).encode()
        taken = 0
        reader, writer = await asyncio.open_connection(*endpoint.split(":"))
        for number in numbers:
            writer.write(b"%sidempotency-key: %d\r\n\r\nx" % (head, number))
            answer = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(answer.lower().partition(b"content-length:")[2].split()[0]))
            taken += answer.startswith(b"HTTP/1.1 200")
            if time.monotonic() > deadline:
                break
        writer.close()
        return taken

    client = Client(drill.target.access_key, drill.target.secret_key, 0)
    numbers, endpoints = iter(range(FLOOD)), drill.target.endpoints
    return sum(await asyncio.gather(*(send(endpoints[n % len(endpoints)], numbers) for n in range(CONNECTIONS))))
