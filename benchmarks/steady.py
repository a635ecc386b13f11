"""A steady load of writes, for the benchmarks in which a voter catches up."""

import csv
import statistics


def workload(options, rate):
    kept = ["--keys", options.kept_keys, "--max-in-flight", 16384] if options.workload == "order" else []
    pace = ["--rate", rate] if rate else ["--concurrency", 1024]
    return [options.workload, *pace, *kept, "--keep"]


def peak(cluster, options):
    if options.workload == "live":
        return cluster.bench("live-search")["figure"]["mb_per_s"]
    classes = cluster.bench(*workload(options, None), "--duration", 10)["classes"]
    return sum(classes[name]["per_s"] for name in ["put", "delete"] if name in classes)


def latencies(timeline, name, began, ended):
    with open(timeline) as file:
        rows = [row for row in csv.DictReader(file) if began < float(row["unix_time"]) <= ended + 1]
    p99s = [float(row["put_p99_ms"]) for row in rows if row["put_p99_ms"]]
    return {f"{name}_p99_ms": [round(statistics.median(p99s), 1), round(max(p99s), 1)], f"{name}_failed": sum(int(row["failed"]) for row in rows)}
