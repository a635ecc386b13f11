"""The checks of versions, locks, tags, quotas and the log's fields must catch each way of doctoring a good record."""

import unittest
from typing import Any

import vault_checks
from finding import PASSED
from recorder import CAPPED_BUCKET, VAULT_BUCKET
from test_checks import Story, assert_each_is_caught
from vault import QUOTA
from vault_model import WRITES, id_of

KEY, OLD = "kept/a", "aged/a"


class WithVault(Story):
    def __init__(self) -> None:
        super().__init__()
        self.lines: dict[str, dict[str, Any]] = {}
        self.change("locked", "put", lock="COMPLIANCE", until=1000, tag="first")
        self.change("held", "put", lock="hold", until=1000)
        self.change("governed", "put")
        self.change("retention", "lock", id="10", lock="GOVERNANCE", until=1000)
        self.ask("denied", "remove", id="8", status=403, forbidden=False)
        self.ask("first tags", "tags", id="8", got_tag="first")
        self.change("retag", "tag", id="8", tag="second")
        self.ask("second tags", "tags", id="8", got_tag="second")
        self.change("lift", "lift", id="9")
        self.change("removal", "remove", id="9", forbidden=False)
        self.ask("current", "get", got_id="10", got_digest="governed")
        self.change("bypass", "remove", id="10", forbidden=False, bypass=True)
        self.change("old", "put", key=OLD)
        self.change("cover", "delete", key=OLD)
        self.log_line("expiry", op="delete_version", key=OLD, version_id="16", cause="expiry", time="1970-01-01T00:00:05.000Z")
        self.change("fill", "put", bucket=CAPPED_BUCKET, size=QUOTA["bytes"])
        self.ask("excess", "put", bucket=CAPPED_BUCKET, key="b", size=1, status=403, error="QuotaExceeded")
        self.ask("usage", "usage", usage={"bytes": QUOTA["bytes"], "objects": 1})
        wanted: dict[str, Any] = {"prefix": OLD, "from": 1}
        lines = [self.lines[name] for name in ("old", "cover", "expiry")]
        self.ask("filtered", "log", **wanted, limit=20, entries=lines)
        self.ask("followed", "follow", **wanted, entries=[{"op": "heartbeat", "position": 15}, lines[0]])
        self.ask("versions", "list", prefix=KEY, ids=["8"])
        self.ask("at the end", "get", id="8", got_id="8", got_digest="locked", got_mode="COMPLIANCE", phase="final")

    def ask(self, name: str, act: str, **facts: Any) -> None:
        self.add(name, "vault", **{"act": act, "bucket": VAULT_BUCKET, "key": KEY, "author": "me", "date": 0, "error": "", **facts})

    def log_line(self, name: str, **facts: Any) -> dict[str, Any]:
        line = {"position": 8 + len(self.lines), "bucket": VAULT_BUCKET, "time": "1970-01-01T00:00:00.000Z", **facts}
        self.lines[name] = line
        self.edit_log(lambda log: log.append(line))
        return line

    def change(self, name: str, act: str, **facts: Any) -> None:
        self.ask(name, act, **{**({"digest": name, "size": 1} if act == "put" else {}), **facts})
        names = {"bucket": "bucket", "key": "key", "id": "version_id", "digest": "etag", "size": "size", "author": "author"}
        line = self.log_line(name, op=WRITES[act], cause="request", **{names[n]: fact for n, fact in self[name].items() if n in names})
        self[name].update(position=line["position"], got_id=id_of(line))


class Vault(unittest.TestCase):
    def test_a_good_record_passes(self) -> None:
        self.assertEqual(WithVault().verdicts(), {**Story().verdicts(), **{check.__name__: PASSED for check in vault_checks.CHECKS}})

    def test_each_doctoring_is_caught(self) -> None:
        doctorings = {
            "version_lost": ("versions", lambda s: s["at the end"].update(status=404, got_digest=None)),
            "version_altered": ("versions", lambda s: s["at the end"].update(got_digest="held")),
            "version_unreadable": ("versions", lambda s: s["at the end"].update(status=503)),
            "stale_current_version": ("versions", lambda s: s["current"].update(got_id="8", got_digest="locked")),
            "removed_version_listed": ("versions", lambda s: s["versions"].update(ids=["9", "8"])),
            "refused_removal_happened": ("versions", lambda s: s["removal"].update(status=403)),
            "put_key_removed": ("versions", lambda s: s["removal"].update(forbidden=True)),
            "early_expiry": ("versions", lambda s: s.lines["expiry"].update(time="1970-01-01T00:00:01.000Z")),
            "expiry_without_a_rule": ("versions", lambda s: s.lines["removal"].update(cause="expiry")),
            "compliance_bypassed": ("locks", lambda s: s["retention"].update(lock="COMPLIANCE")),
            "governance_ignored": ("locks", lambda s: s["bypass"].update(bypass=False)),
            "hold_ignored": ("locks", lambda s: s["lift"].update(status=403)),
            "locked_version_expired": ("locks", lambda s: s["old"].update(lock="GOVERNANCE", until=6)),
            "lock_forgotten": ("locks", lambda s: s["at the end"].pop("got_mode")),
            "refused_without_a_lock": ("locks", lambda s: s["locked"].pop("lock")),
            "stale_tags": ("tags", lambda s: s["second tags"].update(got_tag="first")),
            "tags_lost": ("tags", lambda s: s["first tags"].update(got_tag=None)),
            "quota_overshot": ("quotas", lambda s: s.lines["fill"].update(size=QUOTA["bytes"] + 1)),
            "overwrite_refused": ("quotas", lambda s: s["excess"].update(key=KEY)),
            "usage_wrong": ("quotas", lambda s: s["usage"]["usage"].update(objects=2)),
            "position_not_told": ("log_fields", lambda s: s["lift"].pop("position")),
            "wrong_author": ("log_fields", lambda s: s.lines["lift"].update(author="another")),
            "wrong_time": ("log_fields", lambda s: s["lift"].update(date=1)),
            "line_skipped": ("log_filters", lambda s: s["filtered"]["entries"].pop(1)),
            "last_line_missing": ("log_filters", lambda s: s["filtered"]["entries"].pop()),
            "heartbeat_passes_a_line": ("log_filters", lambda s: s["followed"]["entries"].append({"op": "heartbeat", "position": 17})),
        }
        assert_each_is_caught(self, WithVault, doctorings)
