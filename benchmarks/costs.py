"""Prints the last lines of `bench` and `slow-links`: latencies, what the measured window cost, and the figure.

FIGURES.md explains the figures.
"""

import json
import threading
import time
from bisect import bisect
from collections import defaultdict, namedtuple
from pathlib import Path

# The same interval as in meter.c.
SAMPLE_S = 0.2
# How long to wait after a load, so that a sample follows its measured window.
LAST_SAMPLE_S = 0.3
# The default of the setting `slack`.
SLACK = 1

Usage = namedtuple("Usage", "user system switches sends syncs sent_bytes")


def sample(total):
    """Returns a list that gains a row of the time and `total()` every SAMPLE_S, until the script ends."""
    rows = []

    def keep_sampling():
        while True:
            rows.append([time.time(), total()])
            time.sleep(SAMPLE_S)

    threading.Thread(target=keep_sampling, daemon=True).start()
    return rows


def report_in(output):
    return json.loads(output.splitlines()[-1])


def read_rows(path):
    # The last line is left out, because it may still be being written.
    return [[float(word) for word in line.split()] for line in path.read_text().split("\n")[:-1]]


def totals_at(rows, moment):
    """Interpolates between rows, each of which is a time followed by running totals."""
    index = bisect(rows, [moment])
    if index in (0, len(rows)):
        return rows[max(index - 1, 0)][1:]
    before, after = rows[index - 1], rows[index]
    weight = (moment - before[0]) / (after[0] - before[0])
    return [old + (new - old) * weight for old, new in zip(before[1:], after[1:])]


def growth(rows, report):
    """How much each total grew in the measured window."""
    first = totals_at(rows, report["began_unix"])
    last = totals_at(rows, report["began_unix"] + report["seconds"])
    return [new - old for old, new in zip(first, last)]


def print_latencies(report):
    classes = (
        f"{name} {of['p50_ms']:.1f}/{of['p99_ms']:.1f}/{of['max_ms']:.0f}" for name, of in report["classes"].items()
    )
    print("p50/p99/max ms:", ", ".join(classes))
    print(f"troubles: {report['failed']} failed, {report['retries']} retries, {report['slow_downs']} SlowDown")


def print_import(imported):
    print(
        f"import: {imported['mb_per_s']} MB/s, {imported['slow_downs']} SlowDown, {imported['failed']} failed, "
        f"longest wait {imported['longest_wait_s']:.1f} s"
    )


def print_resources(report, servers, generator, peaks_mib):
    cores = [(usage.user + usage.system) / report["seconds"] for usage in servers]
    generator_cores = (generator.user + generator.system) / report["seconds"]
    print(
        f"cpu: {sum(cores) / len(cores):.2f} cores a server, {max(cores):.2f} the busiest, "
        f"{sum(cores):.1f} in all; the generator {generator_cores:.2f}"
    )
    print(f"peak rss: {sum(peaks_mib) / len(peaks_mib):.0f} MiB a server, {max(peaks_mib):.0f} MiB the largest")


def print_costs(report, servers, segments):
    name, noun = ("get", "read") if report["workload"] == "get" else ("put", "write")
    served = report["classes"].get(name)
    if not served or not served["mb_per_s"]:
        return
    total = Usage(*map(sum, zip(*servers)))
    imported_mb_per_s = report["import"]["mb_per_s"] if report.get("import") else 0
    gb = (served["mb_per_s"] + imported_mb_per_s) * report["seconds"] / 1000
    print(
        f"per GB: {(total.user + total.system) / gb:.1f} CPU-seconds, "
        f"{total.user / gb:.1f} user, {total.system / gb:.1f} system"
    )
    count = served["requests"]
    print(
        f"per {noun}: {total.sends / count:.1f} messages, {total.syncs / count:.2f} syncs, "
        f"{total.switches / count:.1f} switches, {segments / count:.1f} TCP segments"
    )


def print_bytes_sent(report, sent_bytes, set_size, sets):
    """Compares what the servers sent with the least that the workload needs. See FIGURES.md."""
    rate = lambda *names: sum(report["classes"].get(name, {}).get("mb_per_s", 0) for name in names)
    written = rate("put", "playlist") + (report["import"]["mb_per_s"] if report.get("import") else 0)
    if not written:
        return
    read = rate("get", "poll") / written
    threshold = set_size // 2 + 1
    level = min(SLACK, (threshold - 1) // 3)
    shares = (set_size - 1) / (threshold - level)
    needed = shares + read * (2 - 1 / (set_size * sets))
    sent = sent_bytes / report["seconds"] / 1e6 / written
    print(
        f"sent per byte written: {sent:.2f}, against {needed:.2f} needed ({sent / needed - 1:+.0%}): "
        f"{shares:.2f} as shares, and the rest for {read:.2f} bytes read"
    )


def print_figure(report, pids, field, unit):
    caveats = {
        " (a server died)": not all(Path(f"/proc/{pid}/exe").exists() for pid in pids),
        " (requests failed)": report["failed"] > 0,
        " (limits missed)": report["offered_mb_per_s"] and not report["limits_met"],
    }
    print(f"figure: {report['figure'][field]} {unit}" + "".join(text for text, holds in caveats.items() if holds))


def print_metered(report, nodes, generator_pid, samples, segment_rows, field, unit):
    """`samples` is the file that meter.c wrote, and `segment_rows` are samples of the TCP segments sent."""
    pids, sets = [node["pid"] for node in nodes], len({node["set"] for node in nodes})
    rows, peak_mib = defaultdict(list), {}
    for moment, pid, *totals, peak_kb in read_rows(samples):
        rows[pid].append([moment, *totals])
        peak_mib[pid] = peak_kb / 1024
    servers = [Usage(*growth(rows[pid], report)) for pid in pids]
    generator = Usage(*growth(rows[generator_pid], report))
    [segments] = growth(segment_rows, report)

    print_latencies(report)
    if report.get("import"):
        print_import(report["import"])
    print_resources(report, servers, generator, [peak_mib[pid] for pid in pids])
    print_costs(report, servers, segments)
    print_bytes_sent(report, sum(usage.sent_bytes for usage in servers), len(nodes) // sets, sets)
    print_figure(report, pids, field, unit)


def print_linked(report, sent_rows, servers):
    [sent_bytes] = growth(sent_rows, report)
    print_latencies(report)
    print_bytes_sent(report, sent_bytes, servers, 1)
