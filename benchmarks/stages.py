"""Where the writes of a cluster behind held links spend their time, second by second."""

import re
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from launcher import Cluster

HEADING = "second held_ms cover_ms(longest) order_ms(longest) packs level late hedges slow out_mbit(most) in_mbit(most) drops backlog_ms pace_mbit(least)"


def sample(cluster: Cluster, ids: list[int]) -> dict[int, Counter[str]]:
    samples = {id: Counter(cluster.metrics(id)) for id in ids}
    for row in map(str.split, Path("/proc/net/dev").read_text().splitlines()):
        if (link := re.fullmatch(r"link(\d+):", row[0])) and int(link[1]) in ids:
            samples[int(link[1])].update(out=int(row[1]), into=int(row[9]))
    queues = subprocess.run(["tc", "-s", "qdisc"], capture_output=True, text=True, check=True).stdout
    samples[ids[0]]["drops"] = sum(map(int, re.findall(r"dropped (\d+)", queues)))
    return samples


def describe(before: dict[int, Counter[str]], after: dict[int, Counter[str]], seconds: float) -> str:
    def each(name: str) -> list[float]:
        return [after[id][name] - before[id][name] for id in after]

    def now(prefix: str) -> list[float]:
        return [value for it in after.values() for name, value in it.items() if name.startswith(prefix)] or [0]

    def stage_ms(stage: str) -> str:
        """The mean, and the bound of the highest bucket."""
        count, total_s = (sum(each(f'write_stage_seconds_{it}{{stage="{stage}"}}')) for it in ("count", "sum"))
        buckets = {name: re.search(r'le="(.*?)"', name) for name in after[min(after)] if f'stage="{stage}"' in name}
        longest_s = min((float(bound[1]) for name, bound in buckets.items() if bound and sum(each(name)) >= count), default=0)
        return f"{1e3 * total_s / max(count, 1):.0f}({1e3 * longest_s:.0f})"

    def mbit(name: str) -> str:
        rates = [it * 8e-6 / seconds for it in each(name)]
        return f"{sum(rates) / len(rates):.0f}({max(rates):.0f})"

    covers = [sum(each(f'covers_total{{level="{level}"}}')) for level in range(13)]
    level = sum(level * count for level, count in enumerate(covers)) / max(sum(covers), 1)
    counts = " ".join(f"{sum(it):.0f}" for it in (each("late_covers_total"), each("hedges_total"), now("slow")))
    held_ms = 1e3 * sum(each('held_back_seconds_total{class="live"}'))
    paces = [it * 8e-6 for it in now("link_bytes_per_second")]
    return (
        f"{held_ms:.0f} {stage_ms('cover')} {stage_ms('order')} {sum(covers):.0f} {level:.1f} {counts} {mbit('out')} {mbit('into')} "
        f"{max(0, sum(each('drops'))):.0f} {1e3 * max(now('link_backlog_seconds')):.0f} {sum(paces) / len(paces):.0f}({min(paces):.0f})"
    )


def watch(cluster: Cluster, ids: list[int], has_ended: threading.Event) -> None:
    """Prints a line about these servers every second."""
    print(HEADING)
    began = sampled_at = time.monotonic()
    before = sample(cluster, ids)
    while not has_ended.wait(1 - (time.monotonic() - began) % 1):
        now, after = time.monotonic(), sample(cluster, ids)
        print(f"{now - began:.0f}", describe(before, after, now - sampled_at), flush=True)
        before, sampled_at = after, now
