"""Verdicts for people on standard output, and in full in the record's `report.json`."""

import collections
import json
from pathlib import Path

import checks
import history
from finding import NOT_EXERCISED, VIOLATED

SHOWN = 3
KEPT = 200


def report(directory):
    """Returns the exit status: 1 if a promise was violated, 2 if one was not exercised, else 0."""
    record = history.load(directory)
    findings = checks.check(record)
    answers = collections.Counter(f"{r['status'] or 'none'} {r.get('error', '')}".strip() for r in record.requests)
    print(f"{len(record.requests)} requests, {len(record.log)} log entries; answers: {_counts(answers)}\n")
    full = {}
    for name, finding in findings.items():
        print(f"{name:15} {finding.verdict:14} {_counts(finding.evidence)}")
        for violation in finding.violations[:SHOWN]:
            print(f"    {violation['reason']}: {json.dumps(violation['subject'])[:500]}")
        if len(finding.violations) > SHOWN:
            print(f"    and {len(finding.violations) - SHOWN} more")
        full[name] = {
            "verdict": finding.verdict,
            "evidence": finding.evidence,
            "violation_count": len(finding.violations),
            "violations": finding.violations[:KEPT],
        }
    (Path(directory) / "report.json").write_text(json.dumps({"answers": answers, "promises": full}, indent=1))
    verdicts = {finding.verdict for finding in findings.values()}
    return 1 if VIOLATED in verdicts else 2 if NOT_EXERCISED in verdicts else 0


def _counts(counter):
    return ", ".join(f"{kind}: {count}" for kind, count in counter.items())
