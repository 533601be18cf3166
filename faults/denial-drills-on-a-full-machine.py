#!/usr/bin/env python3
"""Runs one of the drills that have failed on good commands or mints: `storm` or `half-failures`.

Each needs 32 CPUs that do nothing else, and the storm about 70 GB. A seed does not fix the timing,
so a run may pass while the fault is there."""

import os
import subprocess
import sys


DRILLS = {
    "storm": "restart-storm.json --scale 0.1 --servers 300,2,2 --wan-rtt 80ms --seed 196507216",
    "half-failures": "half-failures.json --wan-rtt 80ms --seed 550054694",
}

if len(sys.argv) != 3 or sys.argv[1] not in DRILLS or len(os.sched_getaffinity(0)) < 32:
    print(__doc__, "Give its name, and the folder of the full-size workloads.", sep="\n")
    sys.exit(2)
workload, *options = DRILLS[sys.argv[1]].split()
drill = ["./latchkey", "drill", os.path.join(sys.argv[2], workload), *options]
sys.exit(min(subprocess.run(drill).returncode, 2))
