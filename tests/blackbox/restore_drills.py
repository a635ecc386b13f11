"""A drill of backups that are made under load and faults, and restored into new clusters."""

import json
import os
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import features
from drill import READ_S, Drill, plan, wait_for
from recorder import LOG, note, read_meta, succeeded, write_meta
from sandbox import Sandbox
from values import digest

COMMAND_S = 180


class Backup:
    def __init__(self, drill: Drill) -> None:
        self.drill, self.meta = drill, read_meta(drill.directory)
        self.store = self.new_cluster("store", 1, 30000)
        os.environ["BACKUP_PASSPHRASE"] = "only for this drill"

    def new_cluster(self, name: str, size: int, port: int) -> Sandbox:
        source = self.drill.cluster
        cluster = Sandbox(source.binary, source.directory.parent / name, source.logs / name, 1, size, port, [])
        self.drill.cleanups.callback(cluster.stop)
        cluster.start()
        return cluster

    def words(self, verb: str, *options: object) -> list[object]:
        source = ["--cluster", self.drill.cluster.directory] * (verb == "run")
        return ["backup", verb, "--to-cluster", self.store.directory, *source, *options]

    def command(self, verb: str, *options: object) -> Any:
        return self.drill.command(*self.words(verb, *options), seconds=COMMAND_S)

    def start(self, verb: str, *options: object) -> Any:
        return self.drill.cluster.spawn("backup", *self.words(verb, *options))

    def heads(self) -> dict[int, int]:
        """Each one's position, by its number."""
        rows = re.findall(r"(?m)^ *(\d+) +(\d+) +(\d+) ", self.command("list").stdout)
        self.drill.saw("branches of a cluster that lost nothing", len(rows), sorted({row[1] for row in rows}), [], ["1"])
        return {int(number): int(position) for number, _, position in rows}

    def run_once(self) -> bool:
        began = time.monotonic_ns()
        if has_ended_well := self.command("run").returncode == 0:
            note(self.drill.directory, "backed-up", began=began, position=max(self.heads().values(), default=0))
        return has_ended_well

    def restore(self, head: int, position: int) -> Drill:
        """The first attempt is killed together with the new cluster. Its requests stay out of the record."""
        cluster = self.new_cluster(f"restored-{head}", 3, 31000)
        write_meta(cluster.directory, self.meta)
        new, options = Drill(cluster, cluster.directory, head), ("--head", head, "--cluster", cluster.directory)
        attempt = self.start("restore", *options, "--parallel", 1)
        wait_for(lambda: b"<Key>" in new.call(new.everyone, "GET", f"/{self.meta['bucket']}").body, READ_S)
        self.drill.felt("restores interrupted", attempt.poll() is None)
        attempt.kill()
        new.kill_all()
        status = self.command("restore", *options).returncode
        new.do("kill", new.pick(1))
        note(self.drill.directory, "restored", position=position, status=status, objects=self.objects(new), appends=_appends(new))
        return new

    def objects(self, new: Drill) -> dict[str, list[str]]:
        reader = new.reader("listed", list(new.cluster.pids))
        keys: list[str] = []
        with reader.open() as recorder:
            while page := reader.insist(recorder.list, "", keys[-1] if keys else "")["objects"]:
                keys += [key for key, _, _ in page]
        answers = ((key, new.call(list(new.cluster.pids), "GET", f"/{self.meta['bucket']}/{key}")) for key in keys)
        return {key: [answer.headers.get("etag", "").strip('"'), digest(answer.body)] for key, answer in answers if answer.status != 404}


def _appends(new: Drill) -> list[tuple[int, str]]:
    get = partial(new.call, list(new.cluster.pids), "GET")
    lines = map(json.loads, get(LOG, query={"op": "append", "limit": 10**6}).body.splitlines())
    return [(line["position"], digest(get(f"{LOG}/{line['position']}").body)) for line in lines if line.get("op") == "append"]


@plan(nodes=3, tuning={"merge_after_ms": 1000}, has_light_load=False)
def back_up_under_faults(drill: Drill) -> Callable[[], None]:
    """One run follows the cluster and another begins with each fault. After a prune, three heads are restored."""
    backup, reader = Backup(drill), drill.reader("granted")
    rights: list[features.Right] = []
    with reader.open() as recorder:
        grants = [reader.insist(features.grant, recorder, kind, rights) for kind in ("key", "token") * 2]

    def crash_the_store() -> None:
        backup.store.kill([0])
        backup.store.restart([0])

    for strike in (drill.kill_leader, drill.pause_leader, crash_the_store, drill.wipe, drill.kill_all):
        follower = backup.start("run", "--every", 2)
        with ThreadPoolExecutor(1) as pool:
            run = pool.submit(backup.run_once)
            time.sleep(drill.random.uniform(0.05, 0.5))
            strike()
        drill.felt("runs that ended well beside a fault", run.result())
        follower.kill()
    reader = drill.reader("revoked")
    with reader.open() as recorder:
        drill.felt("revocations", sum(succeeded(reader.insist(features.revoke, recorder, granted)) for granted in grants[2:]))
    drill.saw("runs with no fault", "the last", backup.run_once(), True)

    def restore() -> None:
        for words in (("prune", "--keep", str(len(backup.heads()) - 2)), ("verify",)):
            drill.saw("commands on a sound backup", words, backup.command(*words).returncode, 0)
        heads = sorted(backup.heads().items())
        for head, position in (heads[0], heads[len(heads) // 2], heads[-1]):
            new = backup.restore(head, position)
            drill.saw("confirmations after a restore", head, new.ask("key", "confirm", "--all").returncode, 0)
            for right, status in zip(rights, (404, 404, 403, 403), strict=True):
                answer = new.call(new.everyone, "GET", f"/{backup.meta['bucket']}/{right.prefix}absent", credential=right.credential)
                drill.saw("restored credentials and revocations", [head, right.name], answer.status, status)
            new.cluster.forget(new.everyone)

    return restore
