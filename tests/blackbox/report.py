"""Verdicts for people on standard output, and in full in the record's `report.json`."""

import collections
import gc
import json
from pathlib import Path

import checks
import history
from finding import NOT_EXERCISED, VIOLATED

SHOWN = 3
KEPT = 200
INCOMPLETE = 3


def report(directory, required=checks.USUAL, may_be_interrupted=False):
    """Returns the exit status: 1 for a violation, 3 for an interrupted record, 2 if a required check was not exercised, else 0."""
    gc.disable()  # A record is millions of objects, none of them garbage.
    record = history.load(directory, may_be_interrupted)
    findings = checks.check(record)
    answers = collections.Counter(f"{r['status'] or 'none'} {r.get('error', '')}".strip() for r in record.requests + record.vault)
    print(f"{len(record.requests) + len(record.vault)} requests, {len(record.log)} log entries; answers: {_counts(answers)}\n")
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
    (Path(directory) / "report.json").write_text(json.dumps({"interrupted": record.interrupted, "answers": answers, "promises": full}, indent=1))
    violated = [name for name, finding in findings.items() if finding.verdict == VIOLATED]
    idle = [name for name in required if findings[name].verdict == NOT_EXERCISED]
    print(f"\nviolated: {', '.join(violated) or 'none'}")
    if record.interrupted:
        print("THE RECORD IS INCOMPLETE: its run did not reach its end, so it cannot pass. Run it again.")
    elif idle:
        print(f"required, but not exercised: {', '.join(idle)}")
    return 1 if violated else INCOMPLETE if record.interrupted else 2 if idle else 0


def _counts(counter):
    return ", ".join(f"{kind}: {count}" for kind, count in counter.items())
