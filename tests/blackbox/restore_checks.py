"""The check of backups: a restored head is the record's model at the head's position."""

from finding import Finding
from history import History
from recorder import succeeded


def _value(history: History, position: int | None) -> list[str] | None:
    """The ETag, and the MD5 of the bytes, of what was written there."""
    write = history.authors.get(position)
    return [write["digest"], write.get("content", write["digest"])] if write else None


def backups(history: History, finding: Finding) -> None:
    finding.needs("runs that ended well", "keys restored", "appends restored")
    for note in (note for note in history.notes if note["note"] == "backed-up"):
        owed = max((w.get("position", 0) for w in history.writes if succeeded(w) and w["end"] < note["began"]), default=0)
        finding.expect("runs that ended well", note["position"] >= owed, f"{owed} was acknowledged before it began", note)
    for note in (note for note in history.notes if note["note"] == "restored"):
        head = note["position"]
        finding.expect("restores", note["status"] == 0 and head <= history.last, "it failed, or is of no position in the log", {"head": head})
        for key in {*history.keys, *note["objects"]}:
            wanted, got = _value(history, history.version(key, head)), note["objects"].get(key)
            # The bucket's lifecycle rule is restored too.
            if got or (wanted and not history.expires(key)):
                finding.expect("keys restored", got == wanted, f"expected {wanted}", {"head": head, "key": key, "got": got})
        appends = {p: history.digests.get(p) for p, entry in history.log.items() if entry["op"] == "append" and p <= head}
        restored = dict(note["appends"])
        for position in {*appends, *restored}:
            subject = {"head": head, "position": position, "got": restored.get(position)}
            finding.expect("appends restored", subject["got"] == appends.get(position), f"expected {appends.get(position)}", subject)


CHECKS = [backups]
