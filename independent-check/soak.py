"""A run of load under faults, and its verdict."""

import json
import math
import random
import time
from pathlib import Path

import proof
import record
import tracing
from checker import report
from checker.timeline import DENY_S
from cluster import cpus
from cluster.fleet import Fleet
from cluster.lab import Lab
from cluster.users import Users
from faults.nemesis import Nemesis
from load import cast
from load.plan import Plan
from load.process import Load

CALM_S = 14  # after the last fault, so that every deadline passes inside the run


def on_a_lab(folder, plan, lab_options):
    """Faults begin for the plan's duration. Returns whether every promise held."""
    settings = {
        "staleness_ceiling": f"{plan.ceiling_s}s",
        "login_lifetime": f"{plan.login_lifetime_s}s",
        "snapshot_interval": "2s",
    }
    with Lab(folder / "lab", *lab_options, **settings) as lab, cpus.sampled(folder):
        users, stories = _prepare(lab.fleet, folder, plan)
        nemesis = Nemesis(lab, users, record.Writer(folder / "faults.jsonl"), plan)
        load = Load(lab.fleet, folder, plan, math.inf, stories=stories)
        try:
            nemesis.run(plan.seed, time.time() + plan.duration_s)
            time.sleep(CALM_S)
        finally:
            load.end_at(time.time())
            load.wait()
        _gather_audit(users, folder, plan)
        checkpoints = list(users.audit_records("checkpoint")) if plan.features else []
    if plan.features:
        proof.check(lab, checkpoints, users.writer, folder / "proof", random.Random(plan.seed))
    made = record.read(folder)
    held = report.judge(made)
    (folder / "failures.txt").write_text(tracing.trace(made, folder), encoding="utf-8")
    return held


def load_only(lab_file, folder, plan):
    """Records load on a cluster whose faults someone else causes. Names devices by PROXY v2."""
    fleet = Fleet(lab_file)
    users, _ = _prepare(fleet, folder, plan)
    Load(fleet, folder, plan, time.time() + plan.duration_s, proxy=True).wait()
    _gather_audit(users, folder, plan)


def _prepare(fleet: Fleet, folder: Path, plan: Plan) -> tuple[Users, list[tuple]]:
    """Returns the admin's clients, and the stories that the plan adds to the usual ones."""
    users = Users(fleet, folder / "calls-faults.jsonl")
    devices = [device.as_record() for device in fleet.take_away_fallbacks()]
    users.api.apply(fleet.servers[0], users.admin, {"devices": devices})
    record.Writer(folder / "run.json").write(fleet.describe(plan))
    stories = cast.hire(users, folder / "cast", plan) if plan.features else []
    time.sleep(DENY_S)
    return users, stories


def _gather_audit(users: Users, folder: Path, plan: Plan) -> None:
    """Asks for the records as an admin would, so a lost machine's count too."""
    users.sign_in_as_admin()
    with open(folder / "audit.jsonl", "w", encoding="utf-8") as gathered:
        for event in ("account", *record.AUDITED_IDS, *("mark", "edit") * plan.whole_log):
            for entry in users.audit_records(event):
                print(json.dumps(entry), file=gathered)
