"""The checks of blocking reloads, and of channels with redundant encoders."""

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


def redundant_ingest(history: Any, finding: Finding) -> None:
    """Only the puts of whole segments are noted, and a segment is read only once a playlist has listed it."""
    finding.needs("winners", "duplicates", "listed segments", "playlists of running channels")
    for notes in _channels(history):
        sent, named = defaultdict(set), defaultdict(set)
        for put in notes["segment put"] + notes["playlist put"]:
            finding.expect("writes", put["status"] == 200, "it never succeeded", put)
        for put in notes["segment put"]:
            sent[put["number"]].add(put["sent"])
            named[put["number"]].add(put["etag"])
            agrees = len(named[put["number"]]) == 1 and (put["lost"] or put["etag"] == put["sent"])
            finding.expect("duplicates" if put["lost"] else "winners", agrees, "it names the wrong winner", put)
        for read in notes["segment read"]:
            is_winner = read["status"] == 200 and not read["provisional"] and read["got"] in sent[read["number"]] & named[read["number"]]
            finding.expect("listed segments", is_winner, "it is missing, a stub or a loser", read)
        for read in notes["reload"]:
            finding.expect("playlists of running channels", not read["ended"], "one encoder has ended the other's stream", read)


CHECKS = [blocking_reloads, redundant_ingest]
