#!/usr/bin/env python3
"""lies.py FOLDER falsifies one answer that each rule has judged, and exits 1 unless it is caught."""

import sys
from pathlib import Path

from judge import Judge

# By the start of a rule's name. The first that fits is told.
LIES = {
    "P2": lambda row: {"got": "no" if row["got"] == "yes" else "yes"},
    "P11": lambda row: {"got": "error"},
    "P12": lambda row: {"t": row["end"] - 2.1},
    "P13 each": lambda row: {"request" if row["op"] in ("account", "revoke") else "id": "other"},
    "SSO a good": lambda row: {"got": "error"},
    "SSO a retry": lambda row: {"id": "other"},
    **dict.fromkeys(("P1 ", "P6", "GRANT", "SSO"), lambda row: {"got": "yes"}),
}


def main(folder):
    honest, outcomes = Judge(folder).judge(), []
    for rule, rows in sorted(honest.held.items()):
        if lie := next((lie for start, lie in LIES.items() if rule.startswith(start)), None):
            # A longer request might reach into a fault or out of a window, but the first cannot.
            true = rows[0 if rule.startswith("P12") else len(rows) // 2]
            fooled = Judge(folder, lambda row: {**row, **lie(row)} if row == true else row)
            (fooled.audit if rule.startswith("P13") else fooled.judge)()
            outcomes.append(len(fooled.broken[rule]) > len(honest.broken[rule]))
            print("caught" if outcomes[-1] else "MISSED", rule)
    return bool(outcomes) and all(outcomes)


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1])))
