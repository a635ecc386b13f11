"""The checks of what encoders rely on: that a POST is a PUT, and that a front delivers each write once and in order."""

import collections

from finding import Finding
from history import History
from recorder import succeeded, undecided

FRONTED = "fronted"


def posts(history: History, finding: Finding) -> None:
    """Every check of a PUT judges these too, but none of those minds if all are refused."""
    finding.needs("acknowledged", "refused")
    for post in (w for w in history.writes if w.get("verb") == "POST" and not undecided(w)):
        if succeeded(post):
            finding.expect("acknowledged", post.get("etag") == post["digest"], "its ETag is not a PUT's", post)
        else:
            causes = {400: "wrong_md5" in post, 404: "if_match" in post, 412: "if_match" in post or "if_absent" in post}
            finding.expect("refused", causes.get(post["status"]), "a PUT would not have been refused so", post)


def front(history: History, finding: Finding) -> None:
    finding.needs("writes that waited", "writes that hung up", "bodies cut short", "later writes of a key", "playlists")
    places = collections.defaultdict(list)
    for position, entry in history.log.items():
        places[history.digests.get(position) or entry.get("key")].append(position)
    latest: dict[str, int] = {}
    for write in (w for w in history.writes if w["phase"].startswith(FRONTED)):
        # An encoder deletes each key only once.
        positions = places[write.get("digest") or write["key"]]
        if write.get("cut_short"):
            finding.expect("bodies cut short", write["key"] not in history.changes, "it was stored", write)
        elif write.get("error") == "HungUp":
            finding.expect("writes that hung up", len(positions) == 1, f"the log has it at {positions}", write)
        else:
            finding.expect("writes that waited", succeeded(write) and positions == [write.get("position")], f"the log has it at {positions}", write)
        for position in positions[:1]:
            if write["key"] in latest:
                finding.expect("later writes of a key", position > latest[write["key"]], "it overtook an earlier one", write)
            latest[write["key"]] = position
            if "follows" in write:
                finding.expect("playlists", any(p < position for p in places[write["follows"]]), "it came before its segment", write)


CHECKS = [posts, front]
