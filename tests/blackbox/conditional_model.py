"""What a read with a condition must get from one version of its key."""

import bisect

from conditional import BY_DATE
from recorder import succeeded
from values import digest, written_by

APART_NS = 2 * 10**9


def fits(history, read, version):
    if version is None:
        return read["status"] == 404
    write = history.authors.get(version, {})
    return "size" in write and any(_answers(read, version, write, changed) for changed in _changed(history, read, version))


def is_dated_apart(history, read, version):
    """Whether, by the true time, `version` was written clearly later than the one that the read had seen."""
    return _are_apart(history, read["seen"], version)


def _are_apart(history, earlier, later):
    old, new = history.authors.get(earlier), history.authors.get(later)
    return bool(old and new) and succeeded(old) and new["begin"] > old["end"] + APART_NS


def _changed(history, read, version):
    """What the condition may find."""
    if version != read["seen"]:
        return [True]
    return [True, False] if read["condition"] in BY_DATE and _may_share_its_second(history, read["key"], version) else [False]


def _may_share_its_second(history, key, version):
    """The later of two writes in one second counts as modified after its own date."""
    changes = history.changes[key]
    index = bisect.bisect_left(changes, version)
    return index > 0 and not _are_apart(history, changes[index - 1], version)


def _answers(read, version, write, changed):
    condition, asked = read["condition"], read["asked"]
    if changed and condition in ("if-match", "if-unmodified-since"):
        return read["status"] == 412
    if not changed and condition in ("if-none-match", "if-modified-since"):
        return read["status"] == 304
    if changed and condition == "if-range":
        asked = None
    if asked and asked[0] >= write["size"]:
        return read["status"] == 416
    if (read["status"], read.get("position")) != (206 if asked else 200, version):
        return False
    first, last = asked or (0, write["size"])
    return read["body_digest"] == digest(written_by(write, first, last))
