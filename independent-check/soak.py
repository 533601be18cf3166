"""A run of load under faults, and its verdict."""

import math
import time

import record
from checker import report
from cluster import disks
from cluster.fleet import Fleet
from cluster.lab import Lab
from cluster.users import Users
from faults.nemesis import Nemesis
from load.process import Load

CALM_S = 14  # after the last fault, so that every deadline passes inside the run


def on_a_lab(folder, seed, duration_s, ceiling_s, processes, lab_options=()):
    """Faults begin for `duration_s`. Returns whether every promise held."""
    settings = {"staleness_ceiling": f"{ceiling_s}s", "snapshot_interval": "2s"}
    with Lab(folder / "lab", "--engineers", "45", *lab_options, **settings) as lab:
        record.Writer(folder / "run.json").write(lab.fleet.describe(ceiling_s, seed))
        users = Users(lab.fleet, folder / "calls-faults.jsonl")
        nemesis = Nemesis(lab, users, record.Writer(folder / "faults.jsonl"), ceiling_s)
        load = Load(lab.fleet.path, folder, seed, math.inf, processes)
        try:
            nemesis.run(seed, time.time() + duration_s)
            time.sleep(CALM_S)
        finally:
            load.end_at(time.time())
            load.wait()
    _gather_audit(lab.fleet, folder / "audit.jsonl")
    return report.judge(record.read(folder))


def load_only(lab_file, folder, seed, duration_s, ceiling_s, processes):
    """Records load on a cluster whose faults someone else causes. Names devices by PROXY v2."""
    record.Writer(folder / "run.json").write(Fleet(lab_file).describe(ceiling_s, seed))
    Load(lab_file, folder, seed, time.time() + duration_s, processes, proxy=True).wait()


def _gather_audit(fleet, path):
    with open(path, "wb") as gathered:
        for server in fleet.servers:
            gathered.writelines(disks.copy(server.audit_dir).values())
