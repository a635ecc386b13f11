"""What a check found: its evidence by kind, and its violations."""

import collections

PASSED, VIOLATED, NOT_EXERCISED = "passed", "VIOLATED", "not exercised"


class Finding:
    def __init__(self):
        self.evidence = collections.Counter()
        self.violations = []
        self.needed = []

    def needs(self, *kinds):
        """Without evidence of each of these kinds the promise was not put to the test."""
        self.needed += kinds
        self.evidence.update(dict.fromkeys(kinds, 0))

    def expect(self, kind, holds, reason, subject):
        self.evidence[kind] += 1
        if not holds:
            self.violations.append({"reason": reason, "subject": subject})

    @property
    def verdict(self):
        if self.violations:
            return VIOLATED
        return PASSED if self.needed and all(self.evidence[kind] for kind in self.needed) else NOT_EXERCISED
