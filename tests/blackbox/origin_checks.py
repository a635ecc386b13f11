"""The checks of blocking reloads, and of what encoders have published."""

from collections import defaultdict
from typing import Any

from finding import Finding

Notes = dict[str, list[dict[str, Any]]]


def _channels(history: Any) -> list[Notes]:
    """Each channel's notes by their kind."""
    channels: dict[str, Notes] = defaultdict(lambda: defaultdict(list))
    for note in history.notes:
        if "channel" in note:
            channels[note["channel"]][note["note"]].append(note)
    return list(channels.values())


def blocking_reloads(history: Any, finding: Finding) -> None:
    finding.needs("reloads", "reloads that came early")
    for notes in _channels(history):
        puts = [put for put in notes["playlist put"] if put["status"] == 200]
        for read in notes["reload"]:
            finding.expect("reloads", read["status"] == 200 and read["last"] >= read["wanted"], "it lacks its segment", read)
            earlier = [other for other in puts + notes["reload"] if other["at"] < read["began"]]
            is_current = all(read["first"] >= other["first"] and read["last"] >= other["last"] for other in earlier)
            finding.expect("playlists compared with earlier ones", is_current, "it has gone back", read)
            finding.evidence["reloads that came early"] += all(other["last"] < read["wanted"] for other in earlier)


def published_bytes(history: Any, finding: Finding) -> None:
    """A segment is read only once a playlist has listed it."""
    finding.needs("segments", "listed segments", "playlists")
    for notes in _channels(history):
        sent = {put["number"]: put["sent"] for put in notes["segment put"]}
        for put in notes["playlist put"]:
            finding.expect("writes", put["status"] == 200, "it never succeeded", put)
        for put in notes["segment put"]:
            finding.expect("segments", put["status"] == 200 and put["etag"] == put["sent"], "it failed, or names other bytes", put)
        for read in notes["segment read"]:
            is_sent = read["status"] == 200 and not read["provisional"] and read["got"] == sent.get(read["number"])
            finding.expect("listed segments", is_sent, "it is missing, or has other bytes", read)
        for read in notes["reload"]:
            finding.expect("playlists", read["as_sent"], "its encoder has not sent it", read)


CHECKS = [blocking_reloads, published_bytes]
