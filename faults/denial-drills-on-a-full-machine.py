#!/usr/bin/env python3
"""Runs one of the full-size drills that have failed on good commands or mints.

Each needs 32 CPUs that do nothing else, and 300 servers need about 70 GB. A seed does not fix the
timing, so a run may pass while the fault is there."""

import os
import subprocess
import sys

DRILLS = {
    "retransmit-storm": "retransmit-storm.json --seed 90911",
    "restart-storm": "restart-storm.json --seed 90914",
    "crowd-storm": "crowd-storm.json --servers 300,2,2 --seed 90913",
    "storm": "restart-storm.json --scale 0.1 --servers 300,2,2 --seed 196507216",
    "import": "import.json --servers 100,2,2",
    "half-failures": "half-failures.json --seed 550054694",
}

if len(sys.argv) != 2 or sys.argv[1] not in DRILLS or len(os.sched_getaffinity(0)) < 32:
    print(__doc__, "Name one of: " + ", ".join(DRILLS), sep="\n")
    sys.exit(2)
drill = f"./latchkey drill bench/{DRILLS[sys.argv[1]]} --wan-rtt 80ms"
sys.exit(min(subprocess.run(drill.split()).returncode, 2))
