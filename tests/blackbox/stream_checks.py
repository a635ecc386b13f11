"""The check of reads that were given provisional bytes."""

from typing import Any

from finding import Finding


def provisional_reads(history: Any, finding: Finding) -> None:
    """`sources` lists the uploads that have a read's bytes at its offset. `stored` is the key's ETag just after it ended."""
    finding.needs("provisional answers", "clean ends", "broken transfers", "closed ranges")
    for read in (note for note in history.notes if note["note"] == "provisional"):
        finding.expect("provisional answers", bool(read["sources"]), "its bytes are not of one upload", read)
        finding.expect("readers that had not signed", not read["signed"], "it may see only committed values", read)
        if read["closed"]:
            finding.expect("closed ranges", read["cache_control"] == "no-store", "a cache could keep it", read)
        elif not read["ended_cleanly"]:
            finding.evidence["broken transfers"] += 1
        elif read["stored"] is not None:
            committed = {"etag": read["stored"], "to_its_end": True} in read["sources"]
            finding.expect("clean ends", committed, "that is not the committed value", read)


CHECKS = [provisional_reads]
