"""Drills of things that have another's name or files: a later bucket, a clone, and a cluster that is founded twice."""

import itertools
import json
import shutil
from collections.abc import Callable

import features
from client import Client
from drill import READ_S, Drill, plan, wait_for
from recorder import LOG, Recorder, read_meta
from values import digest


@plan(nodes=3, sets=2)
def reuse_the_name_of_a_bucket(drill: Drill) -> Callable[[], None]:
    """A bucket is deleted and made again while F servers of each set are away. They are asked first, with its old credentials."""

    def reuse(bucket: str, harm: str, cure: str) -> None:
        rights: list[features.Right] = []
        drill.call(drill.everyone, "PUT", f"/{bucket}")
        with Recorder(drill.target, drill.cluster.directory, bucket, "aside") as recorder:
            for kind in ("key", "token"):
                drill.reader("aside").insist(features.grant, recorder, kind, rights)
            paths = {f"/{bucket}/{right.prefix}value": right.credential for right in rights}
            for (path, credential), method in itertools.product(paths.items(), ("PUT", "DELETE")):
                drill.saw("rights to the first bucket", method, drill.call(drill.everyone, method, path, credential=credential).status, 200, 204)
            away = drill.pick(drill.tolerated)
            drill.do(harm, away)
            drill.call(drill.others(away), "DELETE", f"/{bucket}")
            drill.call(drill.others(away), "PUT", f"/{bucket}")
            drill.felt("values in a later bucket", sum(drill.call(drill.others(away), "PUT", path, body=b"later").status == 200 for path in paths))
            drill.do(cure, away)
            for server, (path, credential), method in itertools.product(away + drill.others(away), paths.items(), ("GET", "PUT", "DELETE")):
                drill.saw("rights to a later bucket", [server, method], drill.call([server], method, path, credential=credential).status, 401, 403)
            drill.reader("aside").insist(features.grant, recorder, "key", rights)
        lines = map(json.loads, drill.call(drill.everyone, "GET", LOG, credential=rights[-1].credential).body.splitlines())
        drill.saw("logs of a later bucket", bucket, sorted({line.get("etag", "") for line in lines if "key" in line}), [digest(b"later")])

    def reuse_both() -> None:
        reuse("slept", "pause", "resume")
        reuse("died", "kill", "restart")

    return reuse_both


@plan(nodes=3)
def run_beside_a_clone(drill: Drill) -> None:
    """The clone has the original's values. They are deleted there while both run, and the record must not show it."""
    cluster, writes = drill.cluster, drill.store(20, 100_000)
    home, hosts = cluster.directory.parent / "clone", [f"127.0.0.1:{30000 + server}" for server in drill.everyone]
    drill.do("kill", drill.everyone)
    done = drill.command("cluster", "clone", "--dir", cluster.directory, "--to", home, "--hosts", ",".join(hosts), "--data-dir", home)
    drill.felt("clones", done.returncode == 0)
    for server in drill.everyone:
        shutil.copytree(cluster.nodes[server]["data_dir"], home / f"node-{server}")
        cluster.spawn("clone", "node", "--config", home / f"node-{server}.toml")
    drill.do("restart", drill.everyone)
    wait_for(lambda: all(map(drill.target.healthy, hosts)), READ_S)
    client, bucket = Client(drill.target.access_key, drill.target.secret_key, READ_S), read_meta(drill.directory)["bucket"]
    for write in writes:
        read, delete = (client.request(drill.random.choice(hosts), method, f"/{bucket}/{write['key']}") for method in ("GET", "DELETE"))
        drill.saw("values of a clone", write["key"], [digest(read.body), delete.status], [write["digest"], 204])


@plan(nodes=3)
def found_the_cluster_again(drill: Drill) -> Callable[[], None]:
    """Every disk is emptied, and a script formats and starts each server as it did at first. No empty cluster may answer."""

    def found() -> None:
        drill.do("kill", drill.everyone)
        for server in drill.everyone:
            drill.cluster.wipe(server)
            drill.saw("second formats", server, drill.command("format", "--config", drill.cluster.nodes[server]["config"]).returncode, 1)
        drill.do("restart", drill.everyone)
        answer = drill.call(drill.everyone, "GET", f"/{read_meta(drill.directory)['bucket']}")
        drill.saw("answers after a second format", "a listing", answer.status, 503)

    return found
